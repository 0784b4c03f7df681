#include "ptycho/formats/files/hdf5_reader.h"

#include <array>
#include <climits>

#include "ptycho/formats/files/array_shape.h"
#include "ptycho/formats/files/reader_process.h"

namespace lockstep::ptycho {
namespace {

Status make_read_error(std::string_view path) {
  return make_hdf5_error(ErrorCode::kInvalidArgument, fmt::format("cannot read {}", path));
}

/// Calls an HDF5 function whose last arguments are a buffer for a name and its size.
template <typename Function, typename... Arguments>
std::string read_name(Function function, Arguments... arguments) {
  std::array<char, PATH_MAX> name{};
  function(arguments..., name.data(), name.size() - 1);
  return name.data();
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

Hdf5Dataset::Hdf5Dataset(std::string path, Hdf5Handle handle)
    : path_(std::move(path)), handle_(std::move(handle)) {
  const Hdf5Handle space(H5Dget_space(get_id()));
  std::array<hsize_t, H5S_MAX_RANK> sizes{};
  const int rank = H5Sget_simple_extent_dims(space.get(), sizes.data(), nullptr);
  const bool is_empty = rank < 0 || H5Sget_simple_extent_type(space.get()) == H5S_NULL;
  shape_.assign(sizes.begin(), sizes.begin() + (is_empty ? 1 : rank));
}

Status Hdf5Dataset::read_hyperslab(std::span<const hsize_t> start, std::span<const hsize_t> shape,
                                   const Hdf5Handle& type, void* values) const {
  const Hdf5Handle memory_space(H5Screate_simple(static_cast<int>(shape.size()), shape.data(), nullptr));
  const Hdf5Handle file_space(H5Dget_space(get_id()));
  if (H5Sselect_hyperslab(file_space.get(), H5S_SELECT_SET, start.data(), nullptr, shape.data(), nullptr) <
      0) {
    return make_read_error(path_);
  }
  return read_selection(type, memory_space.get(), file_space.get(), values);
}

std::string Hdf5Dataset::read_text_attribute(const char* name) const {
  return read_object_attribute(get_id(), name);
}

std::string Hdf5Dataset::read_first_text() const {
  if (shape_.size() > 1) return "";
  const Hdf5Handle type(H5Dget_type(get_id()));
  const hsize_t start = 0;
  const hsize_t count = 1;
  return read_text(type, [&](void* buffer) {
    std::ignore = shape_.empty() ? read_selection(type, H5S_ALL, H5S_ALL, buffer)
                                 : read_hyperslab({&start, 1}, {&count, 1}, type, buffer);
  });
}

std::vector<VirtualSource> Hdf5Dataset::list_virtual_sources() const {
  const Hdf5Handle properties(H5Dget_create_plist(get_id()));
  size_t source_count = 0;
  if (H5Pget_layout(properties.get()) == H5D_VIRTUAL) H5Pget_virtual_count(properties.get(), &source_count);
  const std::filesystem::path own_path = read_name(H5Fget_name, get_id());
  std::vector<VirtualSource> sources;
  for (size_t index = 0; index < source_count; ++index) {
    restart_processor_time_limit();
    const std::filesystem::path name = read_name(H5Pget_virtual_filename, properties.get(), index);
    VirtualSource source{name == "." ? own_path : own_path.parent_path() / name,
                         read_name(H5Pget_virtual_dsetname, properties.get(), index),
                         std::vector<hsize_t>(H5S_MAX_RANK), std::vector<hsize_t>(H5S_MAX_RANK)};
    if ((name.string() + source.dataset_path).find("%b") != std::string::npos) continue;
    if (!Hdf5Reader::is_hdf5_file(source.file_path))
      source.file_path = own_path.parent_path() / name.filename();
    const Hdf5Handle space(H5Pget_virtual_vspace(properties.get(), index));
    H5Sget_select_bounds(space.get(), source.first_coordinates.data(), source.last_coordinates.data());
    source.element_count = H5Sget_select_npoints(space.get());
    sources.push_back(std::move(source));
  }
  return sources;
}

Result<size_t> Hdf5Dataset::count_elements(uint64_t maximum_count) const {
  const Result<uint64_t> count = count_array_elements(shape_, maximum_count);
  if (!count.ok()) return count.status().with_context(path_);
  return *count;
}

Status Hdf5Dataset::read_selection(const Hdf5Handle& type, hid_t memory_space, hid_t file_space,
                                   void* values) const {
  const Hdf5Handle space(memory_space == H5S_ALL ? H5Dget_space(get_id()) : H5Scopy(memory_space));
  restart_processor_time_limit(H5Sget_simple_extent_npoints(space.get()) * H5Tget_size(type.get()));
  if (H5Dread(get_id(), type.get(), memory_space, file_space, H5P_DEFAULT, values) < 0)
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
  return Hdf5Reader(std::move(file));
}

Result<bool> Hdf5Reader::has_link(const std::string& path) const {
  // H5Lexists fails if a parent group is absent.
  for (size_t end = 0; end != std::string::npos;) {
    end = path.find('/', end + 1);
    const htri_t exists = H5Lexists(file_.get(), path.substr(0, end).c_str(), H5P_DEFAULT);
    if (exists < 0) return make_read_error(path);
    if (exists == 0) return false;
  }
  return true;
}

bool Hdf5Reader::links_to_absent_file(const std::string& path) const {
  std::array<char, 2 * PATH_MAX> value{};
  const char* file_name = nullptr;
  if (H5Lget_val(file_.get(), path.c_str(), value.data(), value.size() - 1, H5P_DEFAULT) < 0 ||
      H5Lunpack_elink_val(value.data(), value.size(), nullptr, &file_name, nullptr) < 0)
    return false;
  return is_absent_file(std::filesystem::path(read_name(H5Fget_name, file_.get())).parent_path() / file_name);
}

std::vector<std::string> Hdf5Reader::list_children(const std::string& group) const {
  std::vector<std::string> paths;
  const auto add_name = [](hid_t, const char* name, const H5L_info_t*, void* names) -> herr_t {
    static_cast<std::vector<std::string>*>(names)->emplace_back(name);
    return 0;
  };
  restart_processor_time_limit();
  H5Literate_by_name(file_.get(), (group + "/").c_str(), H5_INDEX_NAME, H5_ITER_INC, nullptr, add_name,
                     &paths, H5P_DEFAULT);
  for (std::string& path : paths) path.insert(0, group + "/");
  return paths;
}

std::string Hdf5Reader::read_text_attribute(const std::string& path, const char* name) const {
  return read_object_attribute(Hdf5Handle(H5Oopen(file_.get(), path.c_str(), H5P_DEFAULT)).get(), name);
}

Result<Hdf5Dataset> Hdf5Reader::open_partial_dataset(const std::string& path) const {
  const Hdf5Handle properties(H5Pcreate(H5P_DATASET_ACCESS));
  H5Pset_elink_fapl(properties.get(), make_file_access_properties().get());
  Hdf5Handle handle = open_as_swmr_reader([&](unsigned flags) {
    H5Pset_elink_acc_flags(properties.get(), flags);
    return H5Dopen2(file_.get(), path.c_str(), properties.get());
  });
  if (!handle.is_valid()) return make_read_error(path);
  Hdf5Dataset dataset(path, std::move(handle));
  allow_time_for_path(read_name(H5Fget_name, dataset.get_id()));  // An external link leads to another file.
  return dataset;
}

Result<Hdf5Dataset> Hdf5Reader::open_dataset(const std::string& path) const {
  LOCKSTEP_ASSIGN_OR_RETURN(Hdf5Dataset dataset, open_partial_dataset(path));
  LOCKSTEP_RETURN_IF_ERROR(check_virtual_sources(dataset));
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

Status Hdf5Reader::check_virtual_sources(const Hdf5Dataset& dataset) {
  for (const VirtualSource& source : dataset.list_virtual_sources()) {
    const Result<Hdf5Reader> file = open(source.file_path);
    if (!file.ok() ||
        !Hdf5Handle(H5Dopen2(file->file_.get(), source.dataset_path.c_str(), H5P_DEFAULT)).is_valid()) {
      return make_read_error(fmt::format("{} in {}, a source of {}", source.dataset_path,
                                         source.file_path.string(), dataset.get_path()));
    }
  }
  return {};
}

bool is_absent_file(const std::filesystem::path& path) {
  std::error_code error;
  return !std::filesystem::exists(path, error) && !error;
}

Result<Hdf5Dataset> open_virtual_source(const VirtualSource& source) {
  LOCKSTEP_ASSIGN_OR_RETURN(const Hdf5Reader file, Hdf5Reader::open(source.file_path));
  return file.open_dataset(source.dataset_path);
}

}  // namespace lockstep::ptycho
