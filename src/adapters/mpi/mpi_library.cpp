#include "adapters/mpi/mpi_library.h"

#include <dlfcn.h>
#include <link.h>

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

namespace lockstep::mpi {
namespace {

/// Above MPI_MAX_OBJECT_NAME of each library.
constexpr size_t kMaximumNameSizeBytes = 256;

enum class Category { kSigned, kUnsigned, kReal, kComplex };

struct TypeName {
  std::string_view name;  ///< Without "MPI_".
  Category category;
};

// The sizes come from the library, because those of Fortran depend on its compiler.
constexpr TypeName kTypeNames[] = {
    {"FLOAT", Category::kReal},
    {"DOUBLE", Category::kReal},
    {"REAL", Category::kReal},
    {"REAL4", Category::kReal},
    {"REAL8", Category::kReal},
    {"DOUBLE_PRECISION", Category::kReal},
    {"C_COMPLEX", Category::kComplex},
    {"C_FLOAT_COMPLEX", Category::kComplex},
    {"C_DOUBLE_COMPLEX", Category::kComplex},
    {"CXX_FLOAT_COMPLEX", Category::kComplex},
    {"CXX_DOUBLE_COMPLEX", Category::kComplex},
    {"COMPLEX", Category::kComplex},
    {"DOUBLE_COMPLEX", Category::kComplex},
    {"SIGNED_CHAR", Category::kSigned},
    {"SHORT", Category::kSigned},
    {"INT", Category::kSigned},
    {"LONG", Category::kSigned},
    {"LONG_LONG", Category::kSigned},
    {"LONG_LONG_INT", Category::kSigned},
    {"INTEGER", Category::kSigned},
    {"INT8_T", Category::kSigned},
    {"INT16_T", Category::kSigned},
    {"INT32_T", Category::kSigned},
    {"INT64_T", Category::kSigned},
    {"UNSIGNED_CHAR", Category::kUnsigned},
    {"UNSIGNED_SHORT", Category::kUnsigned},
    {"UNSIGNED", Category::kUnsigned},
    {"UNSIGNED_LONG", Category::kUnsigned},
    {"UNSIGNED_LONG_LONG", Category::kUnsigned},
    {"UINT8_T", Category::kUnsigned},
    {"UINT16_T", Category::kUnsigned},
    {"UINT32_T", Category::kUnsigned},
    {"UINT64_T", Category::kUnsigned},
};

struct EngineType {
  Category category;
  int size_bytes;
  LockstepDataType type;
};

constexpr EngineType kEngineTypes[] = {
    {Category::kReal, 4, LOCKSTEP_FLOAT32},      {Category::kReal, 8, LOCKSTEP_FLOAT64},
    {Category::kComplex, 8, LOCKSTEP_COMPLEX64}, {Category::kComplex, 16, LOCKSTEP_COMPLEX128},
    {Category::kSigned, 1, LOCKSTEP_INT8},       {Category::kSigned, 2, LOCKSTEP_INT16},
    {Category::kSigned, 4, LOCKSTEP_INT32},      {Category::kSigned, 8, LOCKSTEP_INT64},
    {Category::kUnsigned, 1, LOCKSTEP_BYTE},     {Category::kUnsigned, 2, LOCKSTEP_UINT16},
    {Category::kUnsigned, 4, LOCKSTEP_UINT32},   {Category::kUnsigned, 8, LOCKSTEP_UINT64},
};

void* open_library() {
  std::vector<std::string> paths;
  const auto add_path = [](dl_phdr_info* object, size_t, void* context) {
    static_cast<std::vector<std::string>*>(context)->emplace_back(object->dlpi_name);
    return 0;
  };
  dl_iterate_phdr(add_path, &paths);
  for (const std::string& path : paths) {
    void* object = dlopen(path.c_str(), RTLD_LAZY | RTLD_NOLOAD);
    if (object != nullptr && dlsym(object, "PMPI_Init") != nullptr) return object;
    if (object != nullptr) dlclose(object);
  }
  return nullptr;
}

Handle find_object(const char* name) { return reinterpret_cast<Handle>(find_symbol(name)); }

bool is_predefined(Handle type) {
  int counts[3] = {};
  int combiner = 0;
  return LOCKSTEP_CALL_MPI(PMPI_Type_get_envelope, type, &counts[0], &counts[1], &counts[2], &combiner) ==
             kSuccess &&
         std::ranges::count(counts, 0) == 3;
}

}  // namespace

void* find_symbol(const char* name) {
  // The executable comes first, because it has the only valid copy of an object that it refers to.
  if (void* address = dlsym(RTLD_DEFAULT, name)) return address;
  static void* const library = open_library();
  return library != nullptr ? dlsym(library, name) : nullptr;
}

std::optional<LockstepReduction> Constants::find_reduction(Handle operation) const {
  const auto* entry =
      std::ranges::find_if(reductions, [&](Handle candidate) { return are_equal(candidate, operation); });
  if (entry == std::end(reductions)) return std::nullopt;
  return static_cast<LockstepReduction>(entry - reductions);
}

// NOLINTBEGIN(performance-no-int-to-ptr)
std::optional<Constants> find_constants() {
  if (const Handle world = find_object("ompi_mpi_comm_world")) {
    return Constants{.handle_mask = UINTPTR_MAX,
                     .world = world,
                     .byte_type = find_object("ompi_mpi_byte"),
                     .in_place = reinterpret_cast<const void*>(1),
                     .reductions = {find_object("ompi_mpi_op_sum"), find_object("ompi_mpi_op_prod"),
                                    find_object("ompi_mpi_op_min"), find_object("ompi_mpi_op_max"),
                                    find_object("ompi_mpi_op_band"), find_object("ompi_mpi_op_bor"),
                                    find_object("ompi_mpi_op_bxor")}};
  }
  if (find_symbol("MPIR_Dup_fn") == nullptr) return std::nullopt;
  return Constants{
      .handle_mask = UINT32_MAX,
      .world = 0x44000000,
      .byte_type = 0x4c00010d,
      .in_place = reinterpret_cast<const void*>(-1),
      .reductions = {0x58000003, 0x58000004, 0x58000002, 0x58000001, 0x58000006, 0x58000008, 0x5800000a}};
}
// NOLINTEND(performance-no-int-to-ptr)

bool is_contiguous(Handle type) {
  int size_bytes = 0;
  intptr_t lower_bound = 0;
  intptr_t extent_bytes = 0;
  return is_predefined(type) && LOCKSTEP_CALL_MPI(PMPI_Type_size, type, &size_bytes) == kSuccess &&
         LOCKSTEP_CALL_MPI(PMPI_Type_get_extent, type, &lower_bound, &extent_bytes) == kSuccess &&
         size_bytes == extent_bytes;
}

std::optional<LockstepDataType> find_data_type(Handle type, LockstepReduction reduction) {
  char name[kMaximumNameSizeBytes] = {};
  int name_length = 0;
  int size_bytes = 0;
  if (!is_predefined(type) || LOCKSTEP_CALL_MPI(PMPI_Type_size, type, &size_bytes) != kSuccess ||
      LOCKSTEP_CALL_MPI(PMPI_Type_get_name, type, +name, &name_length) != kSuccess)
    return std::nullopt;
  const auto* entry = std::ranges::find(kTypeNames, std::string_view(name + std::string_view("MPI_").size()),
                                        &TypeName::name);
  if (entry == std::end(kTypeNames) ||
      (entry->category == Category::kComplex && reduction > LOCKSTEP_PRODUCT) ||
      (entry->category == Category::kReal && reduction > LOCKSTEP_MAXIMUM))
    return std::nullopt;
  for (const EngineType& candidate : kEngineTypes) {
    if (candidate.category == entry->category && candidate.size_bytes == size_bytes) return candidate.type;
  }
  return std::nullopt;
}

}  // namespace lockstep::mpi
