// Makes etcd's streams to a silent peer fail in seconds. etcd 3.4 has no setting for that.
//
// A member writes its Raft messages on connections that its peers opened. When a peer is removed, the member
// applies nothing until those writes have returned, and on a full socket that takes ten seconds or more.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>

namespace halo::keeping {

/// Sets TCP_USER_TIMEOUT on the socket on which the child process `etcd` listens at `peer_port`, and on those
/// that it has accepted there. Later connections inherit it.
/// False if the kernel does not lend a child's sockets: before Linux 5.6, or where tracing is forbidden.
bool set_stream_timeout(pid_t etcd, uint16_t peer_port, std::chrono::milliseconds timeout);

}  // namespace halo::keeping
