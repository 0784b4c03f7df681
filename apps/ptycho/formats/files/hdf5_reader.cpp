#include "ptycho/formats/files/hdf5_reader.h"

#include <array>
#include <climits>
#include <cstring>

#include "ptycho/formats/files/array_shape.h"
#include "ptycho/formats/files/linked_file.h"
#include "ptycho/formats/files/reader_process.h"
#include "ptycho/formats/files/virtual_dataset.h"

namespace lockstep::ptycho {
namespace {

Status make_read_error(std::string_view path) {
  return make_hdf5_error(ErrorCode::kInvalidArgument, fmt::format("cannot read {}", path));
}

/// `read_element` reads one element of `type` into its argument. Returns "" unless that is a string.
template <typename Function>
std::string read_text(const Hdf5Handle& type, Function read_element) {
  if (H5Tget_class(type.get()) != H5T_STRING) return "";
  if (H5Tis_variable_str(type.get()) <= 0) {
    std::string padded_text(H5Tget_size(type.get()), '\0');
    read_element(padded_text.data());
    return padded_text.substr(0, padded_text.find('\0'));
  }
  char* characters = nullptr;
  read_element(&characters);
  std::string text = characters == nullptr ? "" : characters;
  H5free_memory(characters);
  return text;
}

std::string read_object_attribute(hid_t object, const char* name) {
  if (H5Aexists(object, name) <= 0) return "";
  const Hdf5Handle attribute(H5Aopen(object, name, H5P_DEFAULT));
  const Hdf5Handle type(H5Aget_type(attribute.get()));
  const Hdf5Handle space(H5Aget_space(attribute.get()));
  if (H5Sget_simple_extent_npoints(space.get()) != 1) return "";
  return read_text(type, [&](void* buffer) { H5Aread(attribute.get(), type.get(), buffer); });
}

/// Ignores a writer's file lock and the flag that marks the file as open, as h5clear does.
Hdf5Handle make_file_access_properties() {
  Hdf5Handle properties(H5Pcreate(H5P_FILE_ACCESS));
  H5Pset_file_locking(properties.get(), /*use_file_locking=*/false, /*ignore_when_disabled=*/true);
  hbool_t clears_flags = true;
  H5Pset(properties.get(), "clear_status_flags", &clears_flags);
  H5Pset_metadata_read_attempts(properties.get(), 3);
  return properties;
}

/// Makes an external link lead to the result of find_linked_file, or fail.
Hdf5Handle make_link_access_properties(const std::filesystem::path& file_path) {
  Hdf5Handle properties(H5Pcreate(H5P_DATASET_ACCESS));
  H5Pset_elink_fapl(properties.get(), make_file_access_properties().get());
  H5Pset_elink_acc_flags(properties.get(), H5F_ACC_RDONLY | H5F_ACC_SWMR_READ);
  const auto check_target = [](const char* parent_path, const char*, const char* name, const char*, unsigned*,
                               hid_t, void*) -> herr_t {
    // HDF5 looks for a relative name with directories below the parent's directory and then the working
    // directory.
    const std::filesystem::path link(name);
    const std::optional<std::filesystem::path> target = find_linked_file(parent_path, link);
    std::error_code error;
    if (target && (link.is_absolute() ||
                   std::filesystem::exists(
                       std::filesystem::canonical(parent_path, error).parent_path() / link, error) ||
                   std::filesystem::exists(std::filesystem::path(parent_path).parent_path() / link, error) ||
                   std::filesystem::equivalent(*target, link, error)))
      return 0;
    H5Epush2(H5E_DEFAULT, "", "", 0, H5E_ERR_CLS, H5E_LINK, H5E_NOTFOUND, "the linked file %s is absent",
             name);
    return -1;
  };
  H5Pset_elink_cb(properties.get(), check_target, nullptr);
  if (std::error_code error; std::filesystem::is_symlink(file_path, error))
    H5Pset_elink_prefix(properties.get(), std::filesystem::canonical(file_path, error).parent_path().c_str());
  return properties;
}

void fill_with_invalid_values(const Hdf5Handle& type, const Hdf5Handle& space, void* values) {
  if (H5Tget_class(type.get()) == H5T_INTEGER) {
    const uint64_t largest = UINT64_MAX;  // The conversion saturates.
    H5Dfill(&largest, H5T_NATIVE_UINT64, values, type.get(), space.get());
  } else if (H5Tdetect_class(type.get(), H5T_FLOAT) > 0) {
    std::memset(values, 0xFF, H5Sget_select_npoints(space.get()) * H5Tget_size(type.get()));  // NaN
  }
}

/// Calls `open_object(access_flags)`. Only a SWMR reader may access what a SWMR writer has appended, and only
/// an ordinary reader detects a truncated file.
template <typename Function>
Hdf5Handle open_as_swmr_reader(Function open_object) {
  if (!Hdf5Handle(open_object(H5F_ACC_RDONLY)).is_valid()) return Hdf5Handle();
  return Hdf5Handle(open_object(H5F_ACC_RDONLY | H5F_ACC_SWMR_READ));
}

void allow_time_for_path(const std::filesystem::path& path) {
  std::error_code error;
  const uint64_t size_bytes = std::filesystem::file_size(path, error);
  allow_time_for_file(error ? 0 : size_bytes);
}

}  // namespace

Result<Hdf5Dataset> Hdf5Dataset::create(std::string path, Hdf5Handle handle, int depth) {
  Hdf5Dataset dataset(std::move(path), std::move(handle));
  const std::filesystem::path file_path = read_hdf5_name(H5Fget_name, dataset.get_id());
  allow_time_for_path(file_path);  // An external link leads to another file.
  const Hdf5Handle properties(H5Dget_create_plist(dataset.get_id()));
  if (H5Pget_layout(properties.get()) == H5D_VIRTUAL) {
    auto opened = VirtualDataset::open(properties, file_path, depth);
    if (!opened.ok()) return opened.status().with_context("cannot read " + dataset.path_);
    dataset.virtual_dataset_ = std::move(*opened);
  }
  const std::vector<hsize_t> shape = dataset.virtual_dataset_
                                         ? dataset.virtual_dataset_->get_shape()
                                         : get_space_shape(Hdf5Handle(H5Dget_space(dataset.get_id())));
  dataset.shape_.assign(shape.begin(), shape.end());
  return dataset;
}

Status Hdf5Dataset::read_hyperslab(std::span<const hsize_t> start, std::span<const hsize_t> shape,
                                   const Hdf5Handle& type, void* values) const {
  const std::vector<hsize_t> sizes(shape_.begin(), shape_.end());
  const int rank = static_cast<int>(sizes.size());
  const Hdf5Handle file_space(H5Screate_simple(rank, sizes.data(), nullptr));
  const Hdf5Handle memory_space(H5Screate_simple(rank, shape.empty() ? sizes.data() : shape.data(), nullptr));
  if (!shape.empty() &&
      H5Sselect_hyperslab(file_space.get(), H5S_SELECT_SET, start.data(), nullptr, shape.data(), nullptr) < 0)
    return make_read_error(path_);
  restart_processor_time_limit(H5Sget_simple_extent_npoints(memory_space.get()) * H5Tget_size(type.get()));
  if (virtual_dataset_) fill_with_invalid_values(type, memory_space, values);
  return read_selection(type, memory_space, file_space, values);
}

std::optional<int64_t> Hdf5Dataset::read_integer_attribute(const char* name) const {
  if (H5Aexists(get_id(), name) <= 0) return std::nullopt;
  const Hdf5Handle attribute(H5Aopen(get_id(), name, H5P_DEFAULT));
  int64_t value = 0;
  if (H5Sget_simple_extent_npoints(Hdf5Handle(H5Aget_space(attribute.get())).get()) != 1 ||
      H5Aread(attribute.get(), H5T_NATIVE_INT64, &value) < 0)
    return std::nullopt;
  return value;
}

std::string Hdf5Dataset::read_text_attribute(const char* name) const {
  return read_object_attribute(get_id(), name);
}

std::string Hdf5Dataset::read_text_element(hsize_t index) const {
  if (shape_.size() > 1) return "";
  const Hdf5Handle type(H5Dget_type(get_id()));
  const hsize_t count = 1;
  return read_text(type, [&](void* buffer) {
    std::ignore = read_hyperslab({&index, shape_.size()}, {&count, shape_.size()}, type, buffer);
  });
}

uint64_t Hdf5Dataset::get_maximum_length() const {
  if (shape_.empty()) return 1;
  if (virtual_dataset_) return shape_[0];
  std::array<hsize_t, H5S_MAX_RANK> sizes{};
  H5Sget_simple_extent_dims(Hdf5Handle(H5Dget_space(get_id())).get(), nullptr, sizes.data());
  return sizes[0] == H5S_UNLIMITED ? shape_[0] : sizes[0];
}

std::span<const VirtualSource> Hdf5Dataset::list_virtual_sources() const {
  if (!virtual_dataset_) return {};
  return virtual_dataset_->get_sources();
}

Status Hdf5Dataset::check_virtual_sources() const {
  for (const VirtualSource& source : list_virtual_sources()) {
    if (source.is_absent && (shape_.empty() || is_empty() || source.first_coordinates[0] < shape_[0])) {
      return make_input_error("cannot read {} in {}, a source of {}: the file is absent", source.dataset_path,
                              source.file_path.native(), path_);
    }
  }
  return {};
}

void Hdf5Dataset::truncate_to_sources() {
  if (!virtual_dataset_ || shape_.empty()) return;
  shape_[0] = 0;
  for (const VirtualSource& source : list_virtual_sources()) {
    if (source.element_count > 0) shape_[0] = std::max<uint64_t>(shape_[0], source.last_coordinates[0] + 1);
  }
}

Result<size_t> Hdf5Dataset::count_elements(uint64_t maximum_count) const {
  const Result<uint64_t> count = count_array_elements(shape_, maximum_count);
  if (!count.ok()) return count.status().with_context(path_);
  return *count;
}

Status Hdf5Dataset::read_selection(const Hdf5Handle& type, const Hdf5Handle& memory_space,
                                   const Hdf5Handle& file_space, void* values) const {
  if (virtual_dataset_) return virtual_dataset_->read_selection(type, memory_space, file_space, values);
  if (H5Dread(get_id(), type.get(), memory_space.get(), file_space.get(), H5P_DEFAULT, values) < 0)
    return make_read_error(path_);
  return {};
}

bool Hdf5Reader::is_hdf5_file(const std::filesystem::path& path) {
  initialize_hdf5();
  return H5Fis_hdf5(path.c_str()) > 0;
}

Result<Hdf5Reader> Hdf5Reader::open(const std::filesystem::path& path) {
  initialize_hdf5();
  allow_time_for_path(path);
  const Hdf5Handle properties = make_file_access_properties();
  Hdf5Handle file =
      open_as_swmr_reader([&](unsigned flags) { return H5Fopen(path.c_str(), flags, properties.get()); });
  if (!file.is_valid()) return make_read_error("the file as HDF5");
  return Hdf5Reader(std::move(file), make_link_access_properties(path));
}

Result<bool> Hdf5Reader::has_link(const std::string& path) const {
  // H5Lexists fails if a parent group is absent.
  for (size_t end = 0; end != std::string::npos;) {
    end = path.find('/', end + 1);
    const htri_t exists = H5Lexists(file_.get(), path.substr(0, end).c_str(), link_properties_.get());
    if (exists < 0) return make_read_error(path);
    if (exists == 0) return false;
  }
  return true;
}

bool Hdf5Reader::is_same_object(const std::string& path, const std::string& other_path) const {
  const auto get_address = [&](const std::string& name) {
    hobj_ref_t address = 0;
    const Hdf5Handle object(H5Oopen(file_.get(), name.c_str(), link_properties_.get()));
    H5Rcreate(&address, object.get(), ".", H5R_OBJECT, H5I_INVALID_HID);
    return std::pair(read_hdf5_name(H5Fget_name, object.get()), address);
  };
  return get_address(path) == get_address(other_path);
}

bool Hdf5Reader::links_to_absent_file(const std::string& path) const {
  std::array<char, 2 * PATH_MAX> value{};
  const char* file_name = nullptr;
  if (H5Lget_val(file_.get(), path.c_str(), value.data(), value.size() - 1, link_properties_.get()) < 0 ||
      H5Lunpack_elink_val(value.data(), value.size(), nullptr, &file_name, nullptr) < 0)
    return false;
  return !find_linked_file(read_hdf5_name(H5Fget_name, file_.get()), file_name);
}

std::vector<std::string> Hdf5Reader::list_children(const std::string& group) const {
  std::vector<std::string> paths;
  const auto add_name = [](hid_t, const char* name, const H5L_info_t*, void* names) -> herr_t {
    static_cast<std::vector<std::string>*>(names)->emplace_back(name);
    return 0;
  };
  restart_processor_time_limit();
  H5Literate_by_name(file_.get(), (group + "/").c_str(), H5_INDEX_NAME, H5_ITER_INC, nullptr, add_name,
                     &paths, link_properties_.get());
  for (std::string& path : paths) path.insert(0, group + "/");
  return paths;
}

std::string Hdf5Reader::read_text_attribute(const std::string& path, const char* name) const {
  return read_object_attribute(Hdf5Handle(H5Oopen(file_.get(), path.c_str(), link_properties_.get())).get(),
                               name);
}

Result<Hdf5Dataset> Hdf5Reader::open_partial_dataset(const std::string& path, int depth) const {
  const Hdf5Handle properties(H5Pcopy(link_properties_.get()));
  Hdf5Handle handle = open_as_swmr_reader([&](unsigned flags) {
    H5Pset_elink_acc_flags(properties.get(), flags);
    return H5Dopen2(file_.get(), path.c_str(), properties.get());
  });
  if (!handle.is_valid()) return make_read_error(path);
  return Hdf5Dataset::create(path, std::move(handle), depth);
}

Result<Hdf5Dataset> Hdf5Reader::open_dataset(const std::string& path, int depth) const {
  LOCKSTEP_ASSIGN_OR_RETURN(Hdf5Dataset dataset, open_partial_dataset(path, depth));
  LOCKSTEP_RETURN_IF_ERROR(dataset.check_virtual_sources());
  return dataset;
}

Result<std::optional<Hdf5Dataset>> Hdf5Reader::find_dataset(const std::vector<std::string>& paths) const {
  for (const std::string& path : paths) {
    LOCKSTEP_ASSIGN_OR_RETURN(const bool exists, has_link(path));
    if (!exists) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(Hdf5Dataset dataset, open_dataset(path));
    if (!dataset.is_empty()) return std::optional(std::move(dataset));
  }
  return std::nullopt;
}

Result<Hdf5Dataset> open_virtual_source(const VirtualSource& source, int depth) {
  LOCKSTEP_ASSIGN_OR_RETURN(const Hdf5Reader file, Hdf5Reader::open(source.file_path));
  return file.open_dataset(source.dataset_path, depth);
}

}  // namespace lockstep::ptycho
