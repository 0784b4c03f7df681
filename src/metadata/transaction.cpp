#include "metadata/transaction.h"

#include <set>

namespace lockstep {
namespace {

Status check_bounds(const Transaction& transaction) {
  const size_t operation_count =
      std::max(transaction.comparisons.size(),
               transaction.puts.size() + transaction.deletes.size() + transaction.reads.size());
  if (operation_count > kMaxTransactionOperationCount) {
    return make_error(ErrorCode::kInvalidArgument, "transaction has {} operations; the limit is {}",
                      operation_count, kMaxTransactionOperationCount);
  }

  size_t size_bytes = 0;
  bool has_empty_key = false;
  const auto count_entry = [&](std::string_view key, std::string_view value) {
    size_bytes += key.size() + value.size();
    has_empty_key |= key.empty();
  };
  for (const Comparison& comparison : transaction.comparisons) count_entry(comparison.key, comparison.value);
  for (const PutOperation& put : transaction.puts) count_entry(put.key, put.value);
  for (const DeleteOperation& operation : transaction.deletes) count_entry(operation.key, {});
  for (const std::string& key : transaction.reads) count_entry(key, {});
  if (has_empty_key) return make_error(ErrorCode::kInvalidArgument, "transaction has an empty key");
  if (size_bytes > kMaxTransactionSizeBytes) {
    return make_error(ErrorCode::kInvalidArgument, "transaction has {} bytes; the limit is {}", size_bytes,
                      kMaxTransactionSizeBytes);
  }
  return {};
}

Status check_distinct_writes(const Transaction& transaction) {
  std::set<std::string_view> put_keys;
  for (const PutOperation& put : transaction.puts) {
    if (!put_keys.insert(put.key).second) {
      return make_error(ErrorCode::kInvalidArgument, "transaction puts key '{}' twice", put.key);
    }
  }
  for (const DeleteOperation& operation : transaction.deletes) {
    const auto key = put_keys.lower_bound(operation.key);
    if (key == put_keys.end()) continue;
    if (operation.is_prefix ? key->starts_with(operation.key) : *key == operation.key) {
      return make_error(ErrorCode::kInvalidArgument, "transaction puts and deletes key '{}'", *key);
    }
  }
  return {};
}

}  // namespace

Status validate_transaction(const Transaction& transaction) {
  LOCKSTEP_RETURN_IF_ERROR(check_bounds(transaction));
  return check_distinct_writes(transaction);
}

}  // namespace lockstep
