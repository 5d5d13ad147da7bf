//! Moves the parts of checkpoints between the processes of a run, through the hosts' services.

use std::cell::RefCell;
use std::io;

use anyhow::Result;
use borsh::BorshDeserialize;
use slotsim_channel::Client;
use slotsim_checkpoint::{EncodedPart, Hash, Identity, Owner, PartId, PartSource, PartStore, PartTarget, copy_part};
use slotsim_results::get_build_id;
use slotsim_supervisor::{CheckpointId, GenerationId, Input, Party};
use slotsim_types::{Config, Digest, ProtocolTime};

use crate::messages::{PartRequest, Request};

/// Returns what ties a part to this build and run.
pub fn compute_identity(config: &Config) -> Result<Identity> {
    Ok(Digest::compute("slotsim/live/checkpoint", &(get_build_id()?, config.chain_id)).0)
}

pub fn create_part_id(checkpoint: CheckpointId, owner: Party) -> PartId {
    let owner = match owner {
        Party::Host(index) => Owner::Host(index),
        Party::Coordinator => Owner::Coordinator,
    };
    PartId {
        generation: (checkpoint.generation.number, checkpoint.generation.id),
        time: checkpoint.time.as_nanos(),
        owner,
    }
}

pub fn get_checkpoint_id(PartId { generation: (number, id), time, .. }: PartId) -> CheckpointId {
    CheckpointId { generation: GenerationId { number, id }, time: ProtocolTime::from_nanos(time) }
}

/// Returns once `part` is durable on the host of `client`.
pub fn send_part(client: &mut Client, part: &EncodedPart) -> Result<()> {
    Ok(copy_part(part, &RemotePart { client: client.into(), id: part.id })?)
}

/// Returns once the part `id` of the host of `client` is durable in `store`.
pub fn fetch_part(client: &mut Client, id: PartId, store: &PartStore) -> Result<()> {
    Ok(copy_part(&RemotePart { client: client.into(), id }, store)?)
}

/// `notify_supervisor` gets the confirmation of each part that becomes durable.
pub(crate) fn answer_part_request(
    store: &PartStore,
    request: PartRequest,
    notify_supervisor: impl FnOnce(Input),
) -> io::Result<Vec<u8>> {
    match request {
        PartRequest::ReadHeader(id) => borsh::to_vec(&store.get_part(id).read_header()?),
        PartRequest::ReadObjects(id, hashes) => borsh::to_vec(&store.get_part(id).read_objects(&hashes)?),
        PartRequest::Begin(header) => borsh::to_vec(&store.begin_part(&header)?),
        PartRequest::WriteObjects(objects) => borsh::to_vec(&store.write_objects(objects)?),
        PartRequest::Commit(header) => {
            let id = store.commit_part(&header)?;
            let owner = if let Owner::Host(index) = id.owner { Party::Host(index) } else { Party::Coordinator };
            notify_supervisor(Input::PartStored {
                checkpoint: get_checkpoint_id(id),
                owner,
                digest: store.read_digest(id)?,
            });
            borsh::to_vec(&id)
        }
    }
}

struct RemotePart<'a> {
    client: RefCell<&'a mut Client>,
    id: PartId,
}

impl RemotePart<'_> {
    fn send_request<T: BorshDeserialize>(&self, request: PartRequest) -> io::Result<T> {
        self.client.borrow_mut().send_request(&Request::Part(request)).map_err(io::Error::other)
    }
}

impl PartSource for RemotePart<'_> {
    fn read_header(&self) -> io::Result<Vec<u8>> {
        self.send_request(PartRequest::ReadHeader(self.id))
    }

    fn read_objects(&self, hashes: &[Hash]) -> io::Result<Vec<Vec<u8>>> {
        self.send_request(PartRequest::ReadObjects(self.id, hashes.into()))
    }
}

impl PartTarget for RemotePart<'_> {
    fn begin_part(&self, header: &[u8]) -> io::Result<Vec<Hash>> {
        self.send_request(PartRequest::Begin(header.into()))
    }

    fn write_objects(&self, objects: Vec<Vec<u8>>) -> io::Result<()> {
        self.send_request(PartRequest::WriteObjects(objects))
    }

    fn commit_part(&self, header: &[u8]) -> io::Result<PartId> {
        self.send_request(PartRequest::Commit(header.into()))
    }
}
