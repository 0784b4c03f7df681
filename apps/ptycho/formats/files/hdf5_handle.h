// Ownership and errors of the HDF5 C library.
#pragma once

#include <hdf5.h>

#include <array>
#include <climits>
#include <utility>

#include "lockstep/status.h"
#include "ptycho/formats/frame.h"

namespace lockstep::ptycho {

class Hdf5Handle {
 public:
  /// A negative `id` is the result of a failed call.
  explicit Hdf5Handle(hid_t id = H5I_INVALID_HID) : id_(id) {}
  Hdf5Handle(Hdf5Handle&& other) noexcept : id_(other.release()) {}
  Hdf5Handle& operator=(Hdf5Handle other) noexcept {
    std::swap(id_, other.id_);
    return *this;
  }
  ~Hdf5Handle() {
    if (is_valid()) H5Idec_ref(id_);
  }

  hid_t get() const { return id_; }
  bool is_valid() const { return id_ >= 0; }
  hid_t release() { return std::exchange(id_, H5I_INVALID_HID); }

 private:
  hid_t id_;
};

/// Makes HDF5 keep this thread's errors for make_hdf5_error instead of printing them. Call it before any
/// other HDF5 function.
void initialize_hdf5();

/// Returns "`context`: cause" for this thread's last failed HDF5 call.
Status make_hdf5_error(ErrorCode code, std::string_view context);

/// Calls an HDF5 function whose last arguments are a buffer for a name and its size.
template <typename Function, typename... Arguments>
std::string read_hdf5_name(Function function, Arguments... arguments) {
  std::array<char, PATH_MAX> name{};
  function(arguments..., name.data(), name.size() - 1);
  return name.data();
}

/// Returns {0} for a null or invalid dataspace.
std::vector<hsize_t> get_space_shape(const Hdf5Handle& space);

/// Returns the type of `Value` in memory. A Complex is a compound of "r" and "i", as in CXI and h5py.
template <typename Value>
Hdf5Handle make_hdf5_type() {
  if constexpr (std::is_same_v<Value, Complex>) {
    Hdf5Handle type(H5Tcreate(H5T_COMPOUND, sizeof(Complex)));
    H5Tinsert(type.get(), "r", 0, H5T_NATIVE_FLOAT);
    H5Tinsert(type.get(), "i", sizeof(float), H5T_NATIVE_FLOAT);
    return type;
  } else if constexpr (std::is_floating_point_v<Value>) {
    return Hdf5Handle(H5Tcopy(std::is_same_v<Value, float> ? H5T_NATIVE_FLOAT : H5T_NATIVE_DOUBLE));
  } else {
    Hdf5Handle type(H5Tcopy(std::is_signed_v<Value> ? H5T_NATIVE_INT64 : H5T_NATIVE_UINT64));
    H5Tset_size(type.get(), sizeof(Value));
    return type;
  }
}

Hdf5Handle make_hdf5_pixel_type(PixelType type);

/// Returns the type of a variable-length UTF-8 string.
Hdf5Handle make_hdf5_text_type();

}  // namespace lockstep::ptycho
