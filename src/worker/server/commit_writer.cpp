#include "worker/server/commit_writer.h"

#include <algorithm>

namespace lockstep {

PartWriter& CommitWriter::get_writer(uint64_t commit_index, proto::Part::Role role) {
  std::optional<PartWriter>& writer = commits_[commit_index][role].writer;
  if (writer) return *writer;
  PartWriter::Options options = options_;
  options.is_checkpoint = role == proto::Part::ROLE_CONTENT;
  options.on_complete = std::bind_front(&CommitWriter::handle_stored, this, role);
  return writer.emplace(loop_, storage_, std::move(options));
}

void CommitWriter::finish_commit() {
  get_writer(completed_count_, proto::Part::ROLE_CONTENT);  // Completes a commit without writes.
  for (auto& [role, entry] : commits_[completed_count_]) entry.writer->finish_parts();
}

void CommitWriter::handle_stored(proto::Part::Role role, Result<std::vector<proto::Part>> parts) {
  const auto on_complete = options_.on_complete;
  if (!parts.ok()) return on_complete(parts.status());
  for (proto::Part& part : *parts) part.set_role(role);
  auto& commit = commits_[completed_count_];
  commit[role].parts = std::move(*parts);
  if (!std::ranges::all_of(commit, [](const auto& entry) { return entry.second.parts.has_value(); })) return;
  std::vector<proto::Part> all_parts;  // Ordered by role, so a rank's tail follows its other output.
  for (auto& entry : commit) std::ranges::move(*entry.second.parts, std::back_inserter(all_parts));
  commits_.erase(completed_count_++);
  on_complete(std::move(all_parts));
}

}  // namespace lockstep
