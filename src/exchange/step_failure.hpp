// Why a node cannot go on stepping.
#pragma once

#include <cstdint>
#include <new>
#include <string>

#include "base/error.hpp"
#include "base/memory_credit.hpp"
#include "step/first_state.hpp"

namespace halo {

/// A region that has been computed twice has come out differently.
struct OtherBits : Corrupt {
  using Corrupt::Corrupt;
};

struct StepFailure {
  enum class Cause : uint8_t {
    model,   ///< would happen again: the run has failed
    frame,   ///< a peer's frame was damaged or missing: a new epoch will do
    bits,    ///< see OtherBits
    memory,  ///< an allocation failed
    room,    ///< the first state takes more memory than it was allowed
    credit,  ///< a step would take the process past its memory limit; there is no text
  };
  Cause cause = Cause::model;
  std::string text;
  std::string sender;  ///< of a frame that was found wrong as it came

  /// Call it in a catch block.
  static StepFailure current() {
    try {
      throw;
    } catch (const OtherBits& error) {
      return {Cause::bits, error.what()};
    } catch (const Corrupt& error) {
      return {Cause::frame, error.what()};
    } catch (const DoesNotFit& error) {
      return {Cause::room, error.what()};
    } catch (const OutOfMemory& error) {
      return {Cause::memory, error.what()};
    } catch (const OverMemoryLimit&) {
      return {Cause::credit};
    } catch (const std::bad_alloc&) {
      return {Cause::memory, "a node ran out of memory"};
    } catch (const std::exception& error) {
      return {Cause::model, error.what()};
    } catch (...) {
      return {Cause::model, "the model threw something that is not a std::exception"};
    }
  }
};

}  // namespace halo
