#pragma once

#include <memory>

namespace lockstep {

/// A member that lets code detect that a callback has destroyed the enclosing object.
class Lifetime {
 public:
  /// The result expires when this object is destroyed.
  std::weak_ptr<const void> observe() const { return token_; }

 private:
  const std::shared_ptr<const void> token_ = std::make_shared<char>();
};

}  // namespace lockstep
