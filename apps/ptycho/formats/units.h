// Units of length and energy, as files and instruments spell them.
#pragma once

#include "lockstep/status.h"

namespace lockstep::ptycho {

inline constexpr double kMetresPerAngstrom = 1e-10;

/// Returns the metres per `unit`, which is a name or symbol such as "m", "um" or "Microns".
Result<double> parse_length_unit(std::string_view unit);

/// Returns the electronvolts per `unit`: "J", "eV" or "keV".
Result<double> parse_energy_unit(std::string_view unit);

}  // namespace lockstep::ptycho
