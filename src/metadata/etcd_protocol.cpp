#include "metadata/etcd_protocol.h"

#include <openssl/evp.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace lockstep::etcd {
namespace {

using Json = nlohmann::json;

constexpr size_t kTargetPageSizeBytes = size_t{3} << 20;

std::string encode_base64(std::string_view bytes) {
  // EVP_EncodeBlock also writes a terminating null character.
  std::string text(4 * ((bytes.size() + 2) / 3) + 1, '\0');
  text.resize(EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                              reinterpret_cast<const unsigned char*>(bytes.data()),
                              static_cast<int>(bytes.size())));
  return text;
}

std::string decode_base64(std::string_view text) {
  std::string bytes(3 * (text.size() / 4), '\0');
  if (EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                      reinterpret_cast<const unsigned char*>(text.data()),
                      static_cast<int>(text.size())) < 0) {
    throw std::invalid_argument("invalid base64");
  }
  // EVP_DecodeBlock decodes the padding to null bytes.
  bytes.resize(bytes.size() - text.ends_with("=") - text.ends_with("=="));
  return bytes;
}

/// Returns the smallest key that is greater than every key with `prefix`; to etcd, "\0" means no bound.
std::string compute_range_end(std::string prefix) {
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (prefix.empty()) return std::string(1, '\0');
  prefix.back() = static_cast<char>(prefix.back() + 1);
  return prefix;
}

uint64_t decode_integer(const Json& object, const char* field) {
  return std::stoull(object.value(field, "0"));
}

std::vector<MetadataEntry> decode_entries(const Json& range) {
  std::vector<MetadataEntry> entries;
  if (!range.contains("kvs")) return entries;
  for (const Json& entry : range.at("kvs")) {
    entries.push_back({decode_base64(entry.value("key", "")), decode_base64(entry.value("value", "")),
                       decode_integer(entry, "mod_revision")});
  }
  return entries;
}

Json encode_comparison(const Comparison& comparison) {
  Json json{{"key", encode_base64(comparison.key)}, {"result", "EQUAL"}};
  if (comparison.kind == Comparison::Kind::kValueEquals) {
    json["target"] = "VALUE";
    json["value"] = encode_base64(comparison.value);
  } else {
    json["target"] = "MOD";
    json["mod_revision"] = std::to_string(comparison.revision);
  }
  return json;
}

/// Converts the exceptions of the JSON parser and of `decode`.
template <typename Decode>
auto decode_response(const std::string& body, Decode decode) -> Result<decltype(decode(Json()))> {
  try {
    return decode(Json::parse(body));
  } catch (const std::exception& error) {
    return make_error(ErrorCode::kInternal, "invalid response from etcd: {}", error.what());
  }
}

}  // namespace

std::string encode_transaction(const Transaction& transaction, Revision read_revision) {
  Json json = Json::object();
  for (const Comparison& comparison : transaction.comparisons)
    json["compare"].push_back(encode_comparison(comparison));
  for (const PutOperation& put : transaction.puts) {
    json["success"].emplace_back()["request_put"] = {{"key", encode_base64(put.key)},
                                                     {"value", encode_base64(put.value)}};
  }
  for (const DeleteOperation& operation : transaction.deletes) {
    Json& request = json["success"].emplace_back()["request_delete_range"];
    request["key"] = encode_base64(operation.key);
    if (operation.is_prefix) request["range_end"] = encode_base64(compute_range_end(operation.key));
  }
  for (const std::string& key : transaction.reads) {
    for (const char* branch : {"success", "failure"}) {
      Json& request = json[branch].emplace_back()["request_range"];
      request["key"] = encode_base64(key);
      if (read_revision != 0) request["revision"] = std::to_string(read_revision);
    }
  }
  return json.dump();
}

Result<TransactionResult> decode_transaction_result(const std::string& body, size_t read_count) {
  return decode_response(body, [&](const Json& json) {
    TransactionResult result{.outcome = json.value("succeeded", false) ? TransactionOutcome::kApplied
                                                                       : TransactionOutcome::kRejected,
                             .revision = decode_integer(json.at("header"), "revision")};
    for (size_t index = 0; index < read_count; ++index) {
      const Json& responses = json.at("responses");
      std::vector<MetadataEntry> entries =
          decode_entries(responses.at(responses.size() - read_count + index).at("response_range"));
      result.reads.push_back(entries.empty() ? std::nullopt : std::optional(std::move(entries.front())));
    }
    return result;
  });
}

std::string encode_range_request(const RangeRequest& request) {
  return Json{{"key", encode_base64(request.first_key)},
              {"range_end", encode_base64(compute_range_end(request.prefix))},
              {"revision", std::to_string(request.revision)},
              {"limit", std::to_string(request.key_limit)}}
      .dump();
}

Result<RangePage> decode_range_page(const std::string& body) {
  return decode_response(body, [&](const Json& json) {
    return RangePage{decode_integer(json.at("header"), "revision"), decode_entries(json),
                     json.value("more", false), body.size()};
  });
}

bool advance_range_request(RangeRequest& request, const RangePage& page, std::string_view prefix,
                           uint32_t maximum_key_count) {
  if (page.has_more) {
    request.key_limit = std::clamp<size_t>(request.key_limit * kTargetPageSizeBytes / page.encoded_size_bytes,
                                           1, std::min(2 * request.key_limit, maximum_key_count));
    const std::string& last_key = page.entries.back().key;
    request.prefix.assign(last_key.begin(), std::ranges::mismatch(last_key, page.entries.front().key).in1);
    request.first_key = last_key + '\0';
    return true;
  }
  request.first_key = compute_range_end(request.prefix);
  if (request.first_key.size() <= prefix.size() || request.first_key == compute_range_end("")) return false;
  request.prefix.assign(request.first_key, 0, request.first_key.size() - 1);
  return true;
}

bool is_future_revision_error(const Status& status) {
  return status.message().find("is a future revision") != std::string::npos;
}

bool is_response_size_error(const Status& status) {
  return status.message().find("larger than max") != std::string::npos;
}

Result<size_t> decode_member_count(const std::string& body) {
  return decode_response(body, [](const Json& json) { return json.at("members").size(); });
}

Result<MemberStatus> decode_member_status(const std::string& body) {
  return decode_response(body, [](const Json& json) {
    const uint64_t leader_id = decode_integer(json, "leader");
    return MemberStatus{.term = decode_integer(json, "raftTerm"),
                        .has_leader = leader_id != 0,
                        .is_leader = leader_id == decode_integer(json.at("header"), "member_id")};
  });
}

}  // namespace lockstep::etcd
