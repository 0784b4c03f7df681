#include "dashboard/dashboard_server.h"

#include <httplib.h>

#include <future>

#include "coordinator/core/access_token.h"
#include "dashboard/assets.h"
#include "dashboard/documents.h"
#include "dashboard/view_reader.h"
#include "utilities/unix_time.h"

namespace lockstep::dashboard {
namespace {

using httplib::Request;
using httplib::Response;
using Telemetry = std::map<uint32_t, StageTelemetry>;

constexpr size_t kThreadCount = 6;
constexpr size_t kListedEndedJobCount = 100;
constexpr uint32_t kListedDatasetCount = 300;
/// A page asks for this many only now and then.
constexpr uint32_t kCountedDatasetCount = 20'000;
constexpr size_t kLogTailSizeBytes = size_t{128} << 10;
constexpr std::string_view kBearerPrefix = "Bearer ";
// With exactly "application/json", the library would compress each response at the slowest Brotli level.
constexpr char kJsonType[] = "application/json; charset=utf-8";
constexpr char kMetricsType[] = "text/plain; version=0.0.4";

void set_error(Response& response, int http_status, const std::string& message) {
  response.status = http_status;
  response.set_content(message, "text/plain; charset=utf-8");
}

int get_http_status(ErrorCode code) {
  if (code == ErrorCode::kPermissionDenied) return 403;
  return code == ErrorCode::kNotFound ? 404 : 503;
}

const char* get_content_type(std::string_view file_name) {
  if (file_name.ends_with(".js")) return "text/javascript; charset=utf-8";
  return file_name.ends_with(".css") ? "text/css; charset=utf-8" : "text/html; charset=utf-8";
}

// The routes admit only as many digits as the type can hold.
JobId get_job_id(const Request& request) { return {std::stoull(request.matches[1])}; }

class HttpServer final : public DashboardServer {
 public:
  explicit HttpServer(EventLoop& loop) : reader_(loop) {
    server_.new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
    server_.set_keep_alive_max_count(1);  // An idle connection would occupy a thread.
    server_.set_keep_alive_timeout(1);
    server_.set_tcp_nodelay(true);
    // The library's default, SO_REUSEPORT, would let two clusters share one port.
    server_.set_socket_options([](int socket) {
      const int is_enabled = 1;
      setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    });
    server_.set_default_headers(
        {{"Content-Security-Policy",
          "default-src 'self'; connect-src 'self' http://*:*/leader; img-src data:; frame-ancestors 'none'"},
         {"X-Content-Type-Options", "nosniff"},
         {"Cache-Control", "no-store"}});
    // Runs before the library reads a request body.
    server_.set_pre_routing_handler([](const Request& request, Response& response) {
      if (request.method == "GET") return httplib::Server::HandlerResponse::Unhandled;
      set_error(response, 405, "the dashboard accepts only GET requests");
      return httplib::Server::HandlerResponse::Handled;
    });
    add_api_route("/api/overview", &HttpServer::serve_overview);
    add_api_route("/api/coordinators", &HttpServer::serve_coordinators);
    add_api_route("/api/streams", &HttpServer::serve_streams);
    add_api_route(R"(/api/jobs/(\d{1,18}))", &HttpServer::serve_job);
    add_api_route(R"(/api/jobs/(\d{1,18})/logs)", &HttpServer::serve_logs);
    add_api_route(R"(/api/jobs/(\d{1,18})/stages/(\d{1,9})/preview)", &HttpServer::serve_preview);
    add_api_route("/metrics", &HttpServer::serve_metrics);
    server_.Get("/leader", std::bind_front(&HttpServer::serve_role, this));
    server_.Get(R"(/([a-z_.]{0,64}))", std::bind_front(&HttpServer::serve_asset, this));
  }

  ~HttpServer() override {
    if (!listener_.valid()) return;
    // stop() has no effect before the thread has begun to listen, and may be called only once after that.
    while (!server_.is_running() &&
           listener_.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready) {
    }
    server_.stop();
    listener_.wait();
  }

  Status listen(const Endpoint& endpoint) {
    if (!server_.bind_to_port(endpoint.host, endpoint.port)) {
      return make_errno_error(fmt::format("listening on dashboard_address {}", endpoint.to_string()));
    }
    listener_ = std::async(std::launch::async, [this] { server_.listen_after_bind(); });
    return {};
  }

  void serve_as_leader(const ClusterView& view, std::string token_key) override {
    reader_.set_view(&view);
    const std::scoped_lock lock(role_mutex_);
    role_ = {.token_key = std::move(token_key)};
  }

  void serve_as_standby(std::string leader_address) override {
    reader_.set_view(nullptr);
    const std::scoped_lock lock(role_mutex_);
    role_ = {.leader_address = std::move(leader_address)};
  }

 private:
  using ApiHandler = Status (HttpServer::*)(const Principal&, const Request&, Response&);

  struct Role {
    std::optional<std::string> token_key;  // Set on the leader.
    std::string leader_address;
  };

  Role get_role() {
    const std::scoped_lock lock(role_mutex_);
    return role_;
  }

  void add_api_route(const std::string& pattern, ApiHandler handler) {
    server_.Get(pattern, std::bind_front(&HttpServer::serve_api, this, handler));
  }

  void serve_api(ApiHandler handler, const Request& request, Response& response) {
    const Role role = get_role();
    if (!role.token_key && handler == &HttpServer::serve_metrics) {
      return response.set_content(format_metrics({{"lockstep_leader", 0}}), kMetricsType);
    }
    if (!role.token_key) {
      if (!role.leader_address.empty()) response.set_header("X-Leader-Address", role.leader_address);
      return set_error(response, 503, "this coordinator is not the leader, which `lockstep status` names");
    }
    const std::string authorization = request.get_header_value("Authorization");
    const std::string token =
        authorization.starts_with(kBearerPrefix) ? authorization.substr(kBearerPrefix.size()) : "";
    const bool is_monitoring_request =
        handler == &HttpServer::serve_metrics && is_metrics_token(*role.token_key, token);
    const Result<Principal> viewer =
        is_monitoring_request ? Principal() : verify_access_token(*role.token_key, token, get_unix_time());
    if (!viewer.ok()) {
      response.set_header("WWW-Authenticate", "Bearer");
      return set_error(response, 401, viewer.status().message());
    }
    const Status status = (this->*handler)(*viewer, request, response);
    if (!status.ok()) set_error(response, get_http_status(status.code()), status.message());
  }

  /// The page of a failed leader polls this, without a token, to find its successor.
  void serve_role(const Request& /*request*/, Response& response) {
    response.set_header("Access-Control-Allow-Origin", "*");
    response.status = get_role().token_key ? 204 : 503;
  }

  void serve_asset(const Request& request, Response& response) {
    const bool is_page = request.path == "/";
    if (const Role role = get_role(); is_page && !role.leader_address.empty()) {
      return response.set_redirect(fmt::format("http://{}/", role.leader_address));
    }
    const auto asset = get_assets().find(is_page ? "index.html" : request.matches[1].str());
    if (asset == get_assets().end()) return set_error(response, 404, "the dashboard has no such file");
    response.set_content(std::string(asset->second), get_content_type(asset->first));
  }

  Result<proto::ClusterInfo> read_cluster() {
    return reader_.read_view<proto::ClusterInfo>(
        [](const ClusterView& view) { return view.describe_cluster(); });
  }

  Result<Telemetry> read_telemetry(const Principal& viewer, JobId job_id) {
    return reader_.read_view<Telemetry>([viewer, job_id](const ClusterView& view) -> Result<Telemetry> {
      LOCKSTEP_RETURN_IF_ERROR(view.check_access(viewer, job_id));
      return view.get_telemetry(job_id);
    });
  }

  Status serve_overview(const Principal& viewer, const Request& /*request*/, Response& response) {
    LOCKSTEP_ASSIGN_OR_RETURN(const proto::ClusterInfo cluster, read_cluster());
    const auto list_jobs = [viewer](const ClusterView& view) {
      return view.list_jobs(viewer, kListedEndedJobCount);
    };
    LOCKSTEP_ASSIGN_OR_RETURN(const proto::JobList jobs, reader_.read_view<proto::JobList>(list_jobs));
    response.set_content(format_overview(cluster, jobs), kJsonType);
    return {};
  }

  Status serve_coordinators(const Principal& /*viewer*/, const Request& /*request*/, Response& response) {
    LOCKSTEP_ASSIGN_OR_RETURN(const proto::ClusterInfo cluster, read_cluster());
    response.set_content(format_coordinators(cluster), kJsonType);
    return {};
  }

  Status serve_streams(const Principal& viewer, const Request& request, Response& response) {
    const uint32_t dataset_count = request.has_param("many") ? kCountedDatasetCount : kListedDatasetCount;
    const auto list_streams = [viewer, dataset_count, prefix = request.get_param_value("prefix"),
                               first_name = request.get_param_value("first")](const ClusterView& view) {
      return view.get_catalog().list_attributed_streams(viewer, prefix, first_name, dataset_count);
    };
    LOCKSTEP_ASSIGN_OR_RETURN(const AttributedStreamPage page,
                              reader_.read_view<AttributedStreamPage>(list_streams));
    response.set_content(format_streams(page), kJsonType);
    return {};
  }

  Status serve_metrics(const Principal& /*viewer*/, const Request& /*request*/, Response& response) {
    LOCKSTEP_ASSIGN_OR_RETURN(const proto::ClusterInfo cluster, read_cluster());
    std::map<std::string, double> metrics(cluster.metrics().begin(), cluster.metrics().end());
    metrics["lockstep_leader"] = 1;
    response.set_content(format_metrics(metrics) + format_worker_metrics(cluster), kMetricsType);
    return {};
  }

  Status serve_job(const Principal& viewer, const Request& request, Response& response) {
    const JobId job_id = get_job_id(request);
    const auto describe_job = [viewer, job_id](const ClusterView& view) {
      return view.describe_job(viewer, job_id, /*includes_processes=*/false);
    };
    LOCKSTEP_ASSIGN_OR_RETURN(const proto::JobInfo job, reader_.read_view<proto::JobInfo>(describe_job));
    const Result<Telemetry> telemetry = read_telemetry(viewer, job_id);
    if (telemetry.status().code() == ErrorCode::kUnavailable) return telemetry.status();
    response.set_content(format_job(job, telemetry.ok() ? *telemetry : Telemetry()), kJsonType);
    return {};
  }

  Status serve_logs(const Principal& viewer, const Request& request, Response& response) {
    const auto read_tail = [viewer,
                            job_id = get_job_id(request)](const ClusterView& view) -> Result<proto::Logs> {
      LOCKSTEP_RETURN_IF_ERROR(view.check_access(viewer, job_id));
      return view.read_log_tail(job_id, kLogTailSizeBytes);
    };
    LOCKSTEP_ASSIGN_OR_RETURN(const proto::Logs logs, reader_.read_view<proto::Logs>(read_tail));
    response.set_content(format_logs(logs), kJsonType);
    return {};
  }

  Status serve_preview(const Principal& viewer, const Request& request, Response& response) {
    LOCKSTEP_ASSIGN_OR_RETURN(Telemetry telemetry, read_telemetry(viewer, get_job_id(request)));
    const auto image =
        telemetry[std::stoul(request.matches[2])].previews[request.get_param_value("name")].image;
    if (!image) return make_error(ErrorCode::kNotFound, "the stage has no preview of this name");
    response.set_header("X-Image-Width", std::to_string(image->width()));
    response.set_content(image->pixels(), "application/octet-stream");
    return {};
  }

  ViewReader reader_;
  std::mutex role_mutex_;
  Role role_;
  httplib::Server server_;
  std::future<void> listener_;
};

}  // namespace

Result<std::unique_ptr<DashboardServer>> DashboardServer::start(EventLoop& loop, const Endpoint& endpoint) {
  auto server = std::make_unique<HttpServer>(loop);
  LOCKSTEP_RETURN_IF_ERROR(server->listen(endpoint));
  return server;
}

}  // namespace lockstep::dashboard
