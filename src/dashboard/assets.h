// The files of the assets directory, embedded at build time.
#pragma once

#include <map>
#include <string_view>

namespace lockstep::dashboard {

/// Returns the content by file name.
const std::map<std::string_view, std::string_view>& get_assets();

}  // namespace lockstep::dashboard
