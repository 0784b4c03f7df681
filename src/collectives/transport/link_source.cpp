#include "collectives/transport/link_source.h"

namespace lockstep::collectives {

void LinkSource::expect_links() {
  if (readiness_) return;
  readiness_ = Poller::Readiness();
  const Status status = poller_.watch_descriptor(provider_->poll_descriptor(), *readiness_);
  if (!status.ok()) executor_.report_error(status);
}

void LinkSource::request_link(uint32_t peer_rank, LinkChannel channel) {
  const Status status = provider_->request_link(peer_rank, static_cast<uint32_t>(channel));
  if (!status.ok()) executor_.report_error(status);
}

std::optional<LinkSource::Link> LinkSource::take_link(LinkChannel channel) {
  if (readiness_ && readiness_->is_readable) {
    if (const Status status = accept_links(); !status.ok()) executor_.report_error(status);
  }
  std::deque<Link>& links = accepted_links_[static_cast<size_t>(channel)];
  if (links.empty()) return std::nullopt;
  Link link = std::move(links.front());
  links.pop_front();
  return link;
}

Status LinkSource::accept_links() {
  while (true) {
    LOCKSTEP_ASSIGN_OR_RETURN(std::optional<OpenedLink> link, provider_->receive_link());
    readiness_->is_readable = link.has_value();
    if (!link) return {};
    if (link->channel >= accepted_links_.size()) {
      return make_error(ErrorCode::kInternal, "rank {} opened a link with the unknown channel {}",
                        link->peer_rank, link->channel);
    }
    LOCKSTEP_ASSIGN_OR_RETURN(auto bytes, create_socket_channel(std::move(link->socket), poller_));
    accepted_links_[link->channel].push_back({link->peer_rank, std::move(bytes)});
  }
}

}  // namespace lockstep::collectives
