//! The process that forks a host's nodes.
//!
//! It derives the [`CommonTables`] once. They grow with the number of validators, and the nodes share their pages until one
//! writes to them. A node's start and its private memory therefore do not grow with the run
//! (`journal/decisions/node-template.md`). The template reads no secret key, and handles no message.
//!
//! Its standard input is a socket. A request is the command line of a node, with the descriptors of its standard input and
//! standard error. The response is the node's process id, or an error.

use crate::common_tables::CommonTables;
use crate::{DecodedGenesis, NodeArguments};
use anyhow::{Context, Result, anyhow, bail};
use clap::{Args, FromArgMatches};
use nix::sys::prctl;
use nix::unistd::{Pid, dup2_stderr, dup2_stdin, setpgid};
use rustix::io::retry_on_intr;
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, SocketFlags, SocketType, recv, recvmsg, send, sendmsg, socketpair,
};
use slotsim_types::NodeId;
use std::ffi::{CString, OsStr};
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::{Child, Command};

/// It exceeds a command line in which every path has the maximum length.
const MAX_MESSAGE_BYTES: usize = 64 << 10;

type Response = Result<i32, String>;

/// The parent's handle of a template. The nodes are children of the thread that has started the template.
pub struct NodeTemplate {
    process: Child,
    socket: OwnedFd,
}

impl NodeTemplate {
    /// `command` must call [`serve_forks`]. The nodes inherit its standard output.
    pub fn start(mut command: Command) -> io::Result<NodeTemplate> {
        let (socket, stdin) = socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        Ok(NodeTemplate { process: command.stdin(stdin).spawn()?, socket })
    }

    /// Returns false if the process has ended, or a signal has stopped it.
    pub fn is_running(&self) -> bool {
        use nix::sys::wait::{Id, WaitPidFlag, WaitStatus, waitid};
        let flags = WaitPidFlag::WEXITED | WaitPidFlag::WSTOPPED | WaitPidFlag::WNOHANG | WaitPidFlag::WNOWAIT;
        waitid(Id::Pid(Pid::from_raw(self.process.id() as i32)), flags) == Ok(WaitStatus::StillAlive)
    }

    /// Starts a node with the standard input and the standard error in `descriptors`.
    pub fn fork_node(&mut self, arguments: &NodeArguments, descriptors: [BorrowedFd; 2]) -> Result<Pid> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let (mut control, request) =
            (SendAncillaryBuffer::new(&mut space), arguments.to_command_line().join("\0".as_ref()));
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        let (request, mut response) = ([IoSlice::new(request.as_bytes())], vec![0; MAX_MESSAGE_BYTES]);
        retry_on_intr(|| sendmsg(&self.socket, &request, &mut control, SendFlags::NOSIGNAL))?;
        let (length, _) = retry_on_intr(|| recv(&self.socket, &mut response, RecvFlags::empty()))?;
        let response: Response = borsh::from_slice(&response[..length]).context("the template process has ended")?;
        response.map(Pid::from_raw).map_err(|message| anyhow!(message))
    }
}

impl Drop for NodeTemplate {
    fn drop(&mut self) {
        // Both fail only if the process has been reaped.
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// Answers requests until standard input ends, and then returns `None`. In each new node it returns what
/// [`crate::run_forked_node`] takes. The process must have one thread.
pub fn serve_forks(genesis_cache_path: &Path) -> Result<Option<(NodeArguments, CommonTables)>> {
    let tables = DecodedGenesis::map_cache(genesis_cache_path).and_then(|genesis| {
        let builder = NodeId(genesis.config.validator_count);
        let mut tables = CommonTables::new(genesis, builder)?;
        tables.backend.build_tables();
        Ok(tables)
    });
    let mut parser = NodeArguments::augment_args(clap::Command::new("node").no_binary_name(true));
    let mut request = vec![0; MAX_MESSAGE_BYTES];
    crate::sys::release_freed_memory();
    while let Some((length, [stdin, stderr])) = receive_request(&mut request)? {
        let words = request[..length].split(|&byte| byte == 0).map(OsStr::from_bytes);
        let arguments = NodeArguments::from_arg_matches(&parser.try_get_matches_from_mut(words)?)?;
        let response: Response = match tables.as_ref().map(|_| fork_sibling()) {
            Ok(Ok(0)) => {
                prctl::set_name(&CString::new(format!("node-{}", arguments.id))?)?;
                setpgid(Pid::from_raw(0), Pid::from_raw(0)).and(dup2_stdin(stdin)).and(dup2_stderr(stderr))?;
                return Ok(Some((arguments, tables?)));
            }
            Ok(result) => result.map_err(|error| error.to_string()),
            Err(error) => Err(format!("{error:#}")),
        };
        retry_on_intr(|| send(io::stdin(), &borsh::to_vec(&response).expect("a Vec takes it"), SendFlags::NOSIGNAL))?;
    }
    Ok(None)
}

fn receive_request(buffer: &mut [u8]) -> Result<Option<(usize, [OwnedFd; 2])>> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let (mut control, mut slices) = (RecvAncillaryBuffer::new(&mut space), [IoSliceMut::new(buffer)]);
    let length = retry_on_intr(|| recvmsg(io::stdin(), &mut slices, &mut control, RecvFlags::empty()))?.bytes;
    if let Some(RecvAncillaryMessage::ScmRights(mut descriptors)) = control.drain().next()
        && let (Some(stdin), Some(stderr)) = (descriptors.next(), descriptors.next())
    {
        return Ok(Some((length, [stdin, stderr])));
    }
    if length > 0 { bail!("a request to the template lacks its two descriptors") } else { Ok(None) }
}

/// Like `fork`, but the new process is a child of this one's parent, which can therefore wait for it.
fn fork_sibling() -> io::Result<i32> {
    // SAFETY: the process has one thread, so no lock is held. Without a stack argument, `clone` continues like `fork`.
    let result =
        unsafe { libc::syscall(libc::SYS_clone, libc::CLONE_PARENT | libc::SIGCHLD, 0usize, 0usize, 0usize, 0usize) };
    Ok(nix::Error::result(result)? as i32)
}
