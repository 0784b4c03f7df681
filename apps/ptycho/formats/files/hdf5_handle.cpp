#include "ptycho/formats/files/hdf5_handle.h"

namespace lockstep::ptycho {
namespace {

thread_local std::string last_error_cause;

/// Keeps the innermost description, unless an outer one names a missing compression filter.
herr_t record_error_entry(unsigned index, const H5E_error2_t* entry, void*) {
  const std::string_view description = entry->desc == nullptr ? "" : entry->desc;
  if (index == 0 || description.starts_with("required filter")) last_error_cause = description;
  return 0;
}

herr_t record_error(hid_t stack, void*) {
  return H5Ewalk2(stack, H5E_WALK_UPWARD, record_error_entry, nullptr);
}

}  // namespace

void initialize_hdf5() {
  // HDF5's exit handler crashes on a file whose close has failed, as on a full disk.
  H5dont_atexit();
  H5Eset_auto2(H5E_DEFAULT, record_error, nullptr);
}

Status make_hdf5_error(ErrorCode code, std::string_view context) {
  std::erase(last_error_cause, '\n');
  return make_error(code, "{}: {}", context, last_error_cause);
}

std::vector<hsize_t> get_space_shape(const Hdf5Handle& space) {
  std::vector<hsize_t> sizes(H5S_MAX_RANK);
  const int rank = H5Sget_simple_extent_dims(space.get(), sizes.data(), nullptr);
  sizes.resize(rank < 0 || H5Sget_simple_extent_type(space.get()) == H5S_NULL ? 1 : rank);
  return sizes;
}

Hdf5Handle make_hdf5_pixel_type(PixelType type) {
  if (type == PixelType::kFloat32) return make_hdf5_type<float>();
  return visit_pixel_word(type, []<typename Word>(Word) { return make_hdf5_type<Word>(); });
}

Hdf5Handle make_hdf5_text_type() {
  Hdf5Handle type(H5Tcreate(H5T_STRING, H5T_VARIABLE));
  H5Tset_cset(type.get(), H5T_CSET_UTF8);
  return type;
}

}  // namespace lockstep::ptycho
