// Measures the metadata of stored scans: its size, the leader's memory, and a new leader's processing time.
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <future>
#include <random>

#include "coordinator/server/coordinator_server.h"
#include "metadata/leader_election.h"
#include "storage/catalog/catalog_records.h"
#include "storage/catalog/page_store.h"

namespace lockstep::storage {
namespace {

constexpr uint32_t kWorkerCount = 404;
/// The holders are absent from a real cluster, which therefore repairs nothing.
constexpr uint32_t kFirstWorkerId = 1001;
constexpr uint32_t kReplicaCount = 3;

struct DatasetShape {
  std::string name_suffix;
  bool is_stream = true;
  uint64_t size_bytes = 0;
  size_t attribute_size_bytes = 0;
  uint32_t part_count = 0;
  uint32_t compacted_part_count = 0;
};

/// The datasets of one scan of the `facility` preset.
const DatasetShape kScanShapes[] = {{"", true, 700'000'000, 1000, 160, 11},
                                    {"/description", true, 2'500'000, 0, 4, 1},
                                    {"/result", false, 65'000'000, 0, 400, 1}};

struct StoredScans {
  MetadataSnapshot snapshot;
  std::vector<wire::PagedDataset> datasets;  ///< The same ones.
  std::vector<wire::WorkerStorageReport> inventories{kWorkerCount};
  std::mt19937_64 random_engine;

  void add_part(proto::Part& part, uint64_t size_bytes, uint32_t section_key) {
    proto::BlockRef& block = *part.mutable_block();
    block.mutable_id()->set_writer_id(random_engine());
    block.mutable_id()->set_unique_id(random_engine());
    block.set_size_bytes(size_bytes);
    block.set_crc32c(1);
    for (uint32_t index = 0; index < kReplicaCount; ++index) {
      const uint32_t worker_index =
          (block.id().unique_id() + index * kWorkerCount / kReplicaCount) % kWorkerCount;
      block.add_worker_ids(kFirstWorkerId + worker_index);
      wire::Replica& replica = *inventories[worker_index].mutable_inventory()->add_replicas();
      *replica.mutable_id() = block.id();
      replica.set_size_bytes(size_bytes);
      replica.set_state(wire::REPLICA_STATE_DURABLE);
    }
    part.add_section_keys(section_key);
    part.add_section_sizes_bytes(size_bytes);
    part.add_section_record_counts(1000);
    part.add_section_crc32cs(1);
  }

  void add_dataset(uint32_t scan_index, const DatasetShape& shape, bool is_compacted) {
    wire::DatasetRecord record;
    record.set_name(fmt::format("beamline/{:07}{}", scan_index, shape.name_suffix));
    record.set_user("beamline");
    record.set_is_stream(shape.is_stream);
    record.set_state(wire::DATASET_STATE_SEALED);
    record.set_creation_time(scan_index + 1);
    if (shape.attribute_size_bytes > 0) {
      wire::Attribute& status = *record.add_attributes();
      status.set_key("status/2/0");
      status.set_value(
          fmt::format(R"({{"is_finished":true,"padding":"{:{}}"}})", "", shape.attribute_size_bytes));
    }
    wire::PartsRecord parts;
    const uint32_t part_count = is_compacted ? shape.compacted_part_count : shape.part_count;
    for (uint32_t index = 0; index < part_count; ++index)
      add_part(*parts.add_parts(), shape.size_bytes / part_count, index);
    const uint64_t dataset_id = random_engine();
    for (const PutOperation& put :
         {make_dataset_put(dataset_id, record), make_parts_put(dataset_id, 0, parts)})
      snapshot.entries.push_back({put.key, put.value});
    wire::PagedDataset& dataset = datasets.emplace_back();
    dataset.set_dataset_id(dataset_id);
    *dataset.mutable_record() = record;
    dataset.set_parts(parts.SerializeAsString());
    dataset.set_size_bytes(shape.size_bytes);
  }
};

double get_heap_bytes() { return static_cast<double>(mallinfo2().uordblks + mallinfo2().hblkhd); }
double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void report_inventories(const StoredScans& scans, StorageCatalog& catalog) {
  for (uint32_t worker_id = kFirstWorkerId; worker_id < kFirstWorkerId + kWorkerCount; ++worker_id) {
    proto::WorkerAddress address;
    address.set_worker_id(worker_id);
    address.set_failure_domain(std::to_string(worker_id));
    catalog.connect_worker(address, {});
    proto::StorageReport report;
    report.set_body(scans.inventories[worker_id - kFirstWorkerId].SerializeAsString());
    catalog.handle_report({worker_id}, report);
    catalog.take_effects();
  }
  for (; !catalog.has_inventory({kFirstWorkerId + kWorkerCount - 1}); catalog.take_effects())
    catalog.advance_time({});
}

TransactionResult execute_transaction(MetadataStore& store, Transaction transaction) {
  std::promise<TransactionResult> result;
  store.execute_transaction(std::move(transaction),
                            [&](TransactionResult value) { result.set_value(value); });
  return result.get_future().get();
}

MetadataSnapshot read_covered_keys(MetadataStore& store) {
  MetadataSnapshot snapshot;
  for (const char* prefix : kCoveredPrefixes) {
    std::promise<MetadataSnapshot> part;
    store.read_prefix(prefix,
                      [&](const Result<MetadataSnapshot>& result) { part.set_value(result.value()); });
    std::ranges::move(part.get_future().get().entries, std::back_inserter(snapshot.entries));
  }
  return snapshot;
}

/// Acts as a leader that pages out the scans, or that of an earlier release, in a cluster without pages.
void store_scans(uint32_t scan_count, bool is_paged, const std::filesystem::path& coordinator_file) {
  constexpr uint32_t kPageScanCount = 95;  // A page that a split leaves.
  const EtcdOptions options = make_etcd_options(load_coordinator_configuration(coordinator_file).value());
  const auto store =
      open_etcd_store(options, [](const std::function<void()>& callback) { callback(); }).value();
  const TransactionResult election =
      execute_transaction(*store, {.puts = {{compare_leader_epoch(0).key, ""}}, .reads = {kSequenceKey}});
  TransactionWriter writer(election.revision, election.reads.at(0).value().revision,
                           MetadataDigest(read_covered_keys(*store)));
  CatalogContext context({}, writer);
  PageStore pages(context);
  StoredScans scans;
  for (uint32_t scan_index = 0; scan_index < scan_count; ++scan_index) {
    for (const DatasetShape& shape : kScanShapes) scans.add_dataset(scan_index, shape, /*is_compacted=*/true);
    if ((scan_index + 1) % kPageScanCount != 0 && scan_index + 1 != scan_count) continue;
    if (is_paged) writer.submit_mutation(pages.add_datasets(nullptr, scans.datasets));
    for (const MetadataEntry& entry : scans.snapshot.entries) {
      if (!is_paged) writer.submit_mutation({.puts = {{entry.key, entry.value}}});
    }
    scans = {.random_engine = scans.random_engine};
    for (; std::optional<Transaction> transaction = writer.take_transaction(); writer.allow_retry())
      LOCKSTEP_CHECK(writer.handle_result(execute_transaction(*store, *transaction)).ok());
  }
}

void measure_catalog(uint32_t scan_count, bool is_compacted) {
  StoredScans scans;
  for (uint32_t scan_index = 0; scan_index < scan_count; ++scan_index) {
    for (const DatasetShape& shape : kScanShapes) scans.add_dataset(scan_index, shape, is_compacted);
  }
  size_t record_bytes = 0;
  for (const MetadataEntry& entry : scans.snapshot.entries)
    record_bytes += entry.key.size() + entry.value.size();

  const double initial_heap_bytes = get_heap_bytes();
  const double start_seconds = get_cpu_seconds();
  TransactionWriter writer(/*epoch=*/1, /*last_write_revision=*/0);
  const auto catalog = StorageCatalog::load({}, scans.snapshot, writer, {}).value();
  const double loaded_seconds = get_cpu_seconds();
  report_inventories(scans, *catalog);
  LOCKSTEP_CHECK(catalog->get_metrics().at("lockstep_storage_underreplicated_blocks") == 0);
  fmt::print("Each scan: {} bytes in etcd, {:.0f} bytes in the leader\n", record_bytes / scan_count,
             (get_heap_bytes() - initial_heap_bytes) / scan_count);
  fmt::print("A new leader of {} scans: {:.3f} CPU-seconds for records, {:.3f} for inventories\n", scan_count,
             loaded_seconds - start_seconds, get_cpu_seconds() - loaded_seconds);
}

}  // namespace
}  // namespace lockstep::storage

int main(int argument_count, char** arguments) {
  CLI::App app("The metadata cost of stored scans");
  uint32_t scan_count = 1000;
  bool is_compacted = false;
  app.add_option("--scans", scan_count)->check(CLI::PositiveNumber);
  app.add_flag("--compacted", is_compacted);
  std::string coordinator_file;
  app.add_option(
         "--store-in", coordinator_file,
         "The configuration of a stopped coordinator of a disposable cluster, whose etcd gets the scans")
      ->check(CLI::ExistingFile);
  bool is_resident = false;
  app.add_flag("--resident", is_resident, "Stores them as releases without pages did")->needs("--store-in");
  CLI11_PARSE(app, argument_count, arguments);
  coordinator_file.empty() ? lockstep::storage::measure_catalog(scan_count, is_compacted)
                           : lockstep::storage::store_scans(scan_count, !is_resident, coordinator_file);
}
