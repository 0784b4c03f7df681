#include "ptycho/formats/files/hdf5_writer.h"

#include <algorithm>

#include "ptycho/formats/files/file_io.h"

namespace lockstep::ptycho {
namespace {

/// An empty `shape` gives a scalar.
Hdf5Handle make_dataspace(const std::vector<hsize_t>& shape) {
  return Hdf5Handle(H5Screate_simple(static_cast<int>(shape.size()), shape.data(), nullptr));
}

/// HDF5_DRIVER in the environment could select a driver without a file descriptor.
Hdf5Handle make_access_properties() {
  Hdf5Handle properties(H5Pcreate(H5P_FILE_ACCESS));
  H5Pset_fapl_sec2(properties.get());
  return properties;
}

}  // namespace

Status Hdf5Writer::write_file(const std::filesystem::path& path,
                              const std::function<Status(Hdf5Writer&)>& write_content) {
  initialize_hdf5();
  return replace_file(path, [&](const std::filesystem::path& temporary_path) -> Status {
    Hdf5Writer writer(temporary_path);
    LOCKSTEP_RETURN_IF_ERROR(write_content(writer));
    writer.check_result(H5Fclose(writer.file_.release()));
    return writer.status_;
  });
}

Hdf5Writer::Hdf5Writer(const std::filesystem::path& path)
    : file_(check_result(H5Fcreate(path.c_str(), H5F_ACC_EXCL, H5P_DEFAULT, make_access_properties().get()))),
      link_properties_(H5Pcreate(H5P_LINK_CREATE)) {
  check_result(H5Pset_create_intermediate_group(link_properties_.get(), 1));
}

hid_t Hdf5Writer::check_result(hid_t result) {
  if (result < 0 && status_.ok()) status_ = make_hdf5_error(ErrorCode::kInternal, "HDF5");
  return result;
}

void Hdf5Writer::create_group(const std::string& path, const std::string& nexus_class) {
  const Hdf5Handle group(
      check_result(H5Gcreate2(file_.get(), path.c_str(), link_properties_.get(), H5P_DEFAULT, H5P_DEFAULT)));
  set_attribute(path, "NX_class", nexus_class);
}

void Hdf5Writer::create_soft_link(const std::string& path, const std::string& target) {
  check_result(
      H5Lcreate_soft(target.c_str(), file_.get(), path.c_str(), link_properties_.get(), H5P_DEFAULT));
}

void Hdf5Writer::write_quantity(const std::string& path, double value, const std::string& units) {
  write_scalar(path, value);
  set_attribute(path, "units", units);
}

void Hdf5Writer::write_text(const std::string& path, const std::string& text) {
  const char* characters = text.c_str();
  write_dataset(path, make_hdf5_text_type(), {}, &characters);
}

void Hdf5Writer::write_text_list(const std::string& path, const std::vector<std::string>& texts) {
  std::vector<const char*> pointers(texts.size());
  std::ranges::transform(texts, pointers.begin(), &std::string::c_str);
  write_dataset(path, make_hdf5_text_type(), {pointers.size()}, pointers.data());
}

void Hdf5Writer::write_text_group(const std::string& path, const std::map<std::string, std::string>& texts) {
  create_group(path, "NXcollection");
  for (const auto& [key, text] : texts) write_text(path + "/" + key, text);
}

void Hdf5Writer::set_attribute(const std::string& path, const char* name, const std::string& text) {
  const char* characters = text.c_str();
  write_attribute(path, name, {}, &characters);
}

void Hdf5Writer::set_list_attribute(const std::string& path, const char* name,
                                    const std::vector<const char*>& texts) {
  write_attribute(path, name, {texts.size()}, texts.data());
}

Hdf5Handle Hdf5Writer::create_frame_dataset(const std::string& path, FrameShape shape, PixelType type,
                                            bool uses_bitshuffle) {
  const Hdf5Handle properties(H5Pcreate(H5P_DATASET_CREATE));
  const hsize_t chunk_shape[] = {1, shape.height, shape.width};
  check_result(H5Pset_chunk(properties.get(), std::size(chunk_shape), chunk_shape));
  if (uses_bitshuffle) {
    // The filter's version, the element size, the default block size and LZ4. If its plugin is installed,
    // that inserts the first three itself.
    constexpr H5Z_filter_t kBitshuffleFilter = 32008;
    const std::array<unsigned, 5> values{0, 4, static_cast<unsigned>(get_pixel_size_bytes(type)), 0, 2};
    const auto given = std::span(values).subspan(H5Zfilter_avail(kBitshuffleFilter) > 0 ? 3 : 0);
    check_result(
        H5Pset_filter(properties.get(), kBitshuffleFilter, H5Z_FLAG_OPTIONAL, given.size(), given.data()));
  } else {
    // Every HDF5 reader has the deflate filter, unlike bitshuffle-LZ4.
    check_result(H5Pset_deflate(properties.get(), /*level=*/1));
  }
  const hsize_t initial_shape[] = {0, shape.height, shape.width};
  const hsize_t maximum_shape[] = {H5S_UNLIMITED, shape.height, shape.width};
  const Hdf5Handle space(H5Screate_simple(std::size(initial_shape), initial_shape, maximum_shape));
  return Hdf5Handle(
      check_result(H5Dcreate2(file_.get(), path.c_str(), make_hdf5_pixel_type(type).get(), space.get(),
                              link_properties_.get(), properties.get(), H5P_DEFAULT)));
}

void Hdf5Writer::set_frame_count(const Hdf5Handle& dataset, uint64_t frame_count, FrameShape shape) {
  const hsize_t sizes[] = {frame_count, shape.height, shape.width};
  check_result(H5Dset_extent(dataset.get(), sizes));
}

void Hdf5Writer::write_frame(const Hdf5Handle& dataset, uint64_t frame_index, const FrameView& frame) {
  const hsize_t start[] = {frame_index, 0, 0};
  if (frame.encoding == FrameEncoding::kBitshuffleLz4) {
    check_result(
        H5Dwrite_chunk(dataset.get(), H5P_DEFAULT, 0, start, frame.bytes.size(), frame.bytes.data()));
    return;
  }
  const std::vector<hsize_t> shape = {1, frame.shape.height, frame.shape.width};
  const Hdf5Handle file_space(check_result(H5Dget_space(dataset.get())));
  check_result(H5Sselect_hyperslab(file_space.get(), H5S_SELECT_SET, start, nullptr, shape.data(), nullptr));
  check_result(H5Dwrite(dataset.get(), make_hdf5_pixel_type(frame.pixel_type).get(),
                        make_dataspace(shape).get(), file_space.get(), H5P_DEFAULT, frame.bytes.data()));
}

void Hdf5Writer::close_dataset(Hdf5Handle dataset) { check_result(H5Dclose(dataset.release())); }

void Hdf5Writer::write_dataset(const std::string& path, const Hdf5Handle& type,
                               const std::vector<hsize_t>& shape, const void* values) {
  Hdf5Handle dataset(
      check_result(H5Dcreate2(file_.get(), path.c_str(), type.get(), make_dataspace(shape).get(),
                              link_properties_.get(), H5P_DEFAULT, H5P_DEFAULT)));
  check_result(H5Dwrite(dataset.get(), type.get(), H5S_ALL, H5S_ALL, H5P_DEFAULT, values));
  close_dataset(std::move(dataset));
}

uint64_t Hdf5Writer::allocate_dataset(const std::string& path, const Hdf5Handle& type,
                                      const std::vector<hsize_t>& shape) {
  const Hdf5Handle properties(H5Pcreate(H5P_DATASET_CREATE));
  check_result(H5Pset_alloc_time(properties.get(), H5D_ALLOC_TIME_EARLY));
  check_result(H5Pset_fill_time(properties.get(), H5D_FILL_TIME_NEVER));
  Hdf5Handle dataset(
      check_result(H5Dcreate2(file_.get(), path.c_str(), type.get(), make_dataspace(shape).get(),
                              link_properties_.get(), properties.get(), H5P_DEFAULT)));
  const haddr_t offset = H5Dget_offset(dataset.get());
  check_result(offset == HADDR_UNDEF ? -1 : 0);
  close_dataset(std::move(dataset));
  return offset;
}

void Hdf5Writer::write_raw_data(const std::function<Status(int)>& write_bytes) {
  void* handle = nullptr;
  check_result(H5Fget_vfd_handle(file_.get(), H5P_DEFAULT, &handle));
  if (status_.ok()) status_ = write_bytes(*static_cast<int*>(handle));
}

void Hdf5Writer::write_attribute(const std::string& path, const char* name, const std::vector<hsize_t>& shape,
                                 const char* const* texts) {
  const Hdf5Handle type = make_hdf5_text_type();
  const Hdf5Handle attribute(
      check_result(H5Acreate_by_name(file_.get(), path.c_str(), name, type.get(), make_dataspace(shape).get(),
                                     H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT)));
  check_result(H5Awrite(attribute.get(), type.get(), texts));
}

}  // namespace lockstep::ptycho
