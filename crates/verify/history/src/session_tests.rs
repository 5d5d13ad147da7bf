//! Sends a session's requests to a scripted server.

use crate::{
    HistoryWriter, Request, Response, Transfer,
    certificate::Verifier,
    clients::Client,
    payload::hash_values,
    session::{Session, Transport},
};
use serde_json::{Value, json};
use std::{cell::RefCell, rc::Rc};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpListener,
    sync::Notify,
};

/// Sends `requests` to a server that gives `responses` in order: each a chain id, a status and a body. Returns what the
/// session recorded, and the request lines that the server received.
async fn run_exchange(requests: &[Request], responses: Vec<(&str, u16, Value)>) -> (Vec<Response>, Vec<String>) {
    let mut recorded = Vec::new();
    let request_lines = serve_responses(responses, async |session, _| {
        for request in requests {
            recorded.push(session.send_request(0, 0, request.clone()).await.0);
        }
    })
    .await;
    (recorded, request_lines)
}

/// Serves every node until `run_client` returns, and notifies it of a request after the last of `responses`. Returns the request lines.
async fn serve_responses(
    responses: Vec<(&str, u16, Value)>,
    run_client: impl AsyncFnOnce(Rc<Session>, &Notify),
) -> Vec<String> {
    let (listener, directory) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), tempfile::tempdir().unwrap());
    let verifier = Verifier::new(&serde_json::to_vec(&create_genesis()).unwrap()).unwrap();
    let writer = HistoryWriter::open(&directory.path().join("history.jsonl"), verifier.genesis.clone()).unwrap();
    let session = Session::new(Transport::new(vec![listener.local_addr().unwrap().into(); 3]), verifier, writer);
    let (mut responses, request_lines) = (responses.into_iter(), RefCell::new(Vec::new()));
    let exhausted = Notify::new();
    let server = async {
        loop {
            let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
            let request_line = lines.next_line().await.unwrap().unwrap();
            request_lines.borrow_mut().push(request_line);
            while !lines.next_line().await.unwrap().unwrap().is_empty() {}
            let Some((chain_id, status, body)) = responses.next() else {
                exhausted.notify_one();
                continue;
            };
            let text =
                format!("HTTP/1.1 {status} -\r\nConnection: close\r\nSlotsim-Chain-Id: {chain_id}\r\n\r\n{body}");
            lines.get_mut().write_all(text.as_bytes()).await.unwrap();
        }
    };
    tokio::select! {
        () = server => {}
        () = run_client(Rc::new(session), &exhausted) => {}
    }
    request_lines.take()
}

fn create_secret_key() -> blst::min_sig::SecretKey {
    blst::min_sig::SecretKey::key_gen(&[7; 32], &[]).unwrap()
}

/// Returns the genesis of a chain with one validator, in which every digest is zero.
fn create_genesis() -> Value {
    let (zero, key) = (hex::encode([0; 32]), hex::encode(create_secret_key().sk_to_pk().serialize()));
    json!({
        "chain_id": zero, "block_id": zero, "state_root": zero, "validator_count": 1, "builder_count": 2,
        "slot_duration_ns": 1, "chunk_bytes": 1, "public_keys": {"bls": key, "ed25519": ""},
    })
}

/// Returns the page of 32 blocks for `slot`, in a chain of no-ops that `builder` has built.
fn create_page(slot: u64, builder: u8, is_voted: bool) -> Value {
    let (mut ids, mut blocks, last_slot) = (vec![[0; 32]], Vec::new(), slot + 31);
    for block_slot in 1..=last_slot {
        let (parent_slot, parent_id) = ((block_slot - 1).to_le_bytes(), ids[ids.len() - 1]);
        let parts: [&[u8]; 8] = [
            &block_slot.to_le_bytes(),
            &[0],
            &parent_slot,
            &parent_slot,
            &parent_id,
            &[0; 130],
            &[builder + 1],
            &[0; 11],
        ];
        ids.push(hash_values("slotsim/block", &parts).0);
        blocks.extend((block_slot >= slot).then(|| json!({"header_bytes": hex::encode(parts.concat())})));
    }
    let message =
        [&[0; 32][..], &[1], &last_slot.to_le_bytes(), &last_slot.to_le_bytes(), &ids[ids.len() - 1]].concat();
    let signature = create_secret_key().sign(&message, b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_", &[]);
    let [zero, parent_id, block_id] = [0, slot - 1, slot].map(|slot| hex::encode(ids[slot as usize]));
    json!({
        "record": {
            "slot": slot, "outcome": "noop", "block_id": block_id, "parent_id": parent_id, "builder": builder,
            "payload_commitment": zero, "pre_state": zero, "post_state": zero,
        },
        "blocks": blocks,
        "vote_certificate": is_voted.then(|| json!({"signers": "01", "signature": hex::encode(signature.compress())})),
    })
}

#[tokio::test]
async fn record_is_certified_only_if_its_pages_lead_to_a_vote_certificate() {
    for (status, last_page, is_certified) in [
        (200, create_page(63, 0, true), true),
        (200, create_page(63, 1, true), false),
        (200, create_page(63, 0, false), false),
        (404, json!({"error": "not_saved", "message": ""}), false),
    ] {
        let pages =
            vec![("a", 200, create_page(1, 0, false)), ("a", 200, create_page(32, 0, false)), ("a", status, last_page)];
        let (recorded, request_lines) = run_exchange(&[Request::Certificate { slot: 1 }], pages).await;
        assert_eq!(
            matches!(&recorded[0], Response::Records(records) if records[0].slot == 1),
            is_certified,
            "{recorded:?}"
        );
        assert_eq!(request_lines[2], "GET /v1/slots/63/certificate HTTP/1.1");
    }
}

#[tokio::test]
async fn address_of_another_chain_gets_no_transfer_and_no_further_request() {
    let status = json!({"ready": true, "slot": 2, "saved_slot": 1});
    let requests =
        [Request::Status, Request::Submit(Transfer { from: 1, to: 2, amount: 3, nonce: 0 }), Request::Status];
    let responses = ["a", "b", "b"].map(|chain_id| (chain_id, 200, status.clone()));
    let (recorded, request_lines) = run_exchange(&requests, responses.into()).await;
    assert!(
        matches!(recorded[..], [Response::Status { .. }, Response::Disconnected, Response::Disconnected]),
        "{recorded:?}"
    );
    assert_eq!(request_lines, ["GET /v1/status HTTP/1.1"; 2]);
}

#[tokio::test]
async fn header_with_the_chain_id_of_the_genesis_is_always_accepted() {
    let (status, chain_id) = (json!({"ready": true, "slot": 2, "saved_slot": 1}), hex::encode([0; 32]));
    let responses = ["", &chain_id].map(|chain_id| (chain_id, 200, status.clone()));
    let (recorded, _) = run_exchange(&[Request::Status, Request::Status], responses.into()).await;
    assert!(matches!(recorded[..], [Response::Status { .. }, Response::Status { .. }]), "{recorded:?}");
}

#[tokio::test]
async fn sender_reads_its_nonce_again_after_a_submission_with_a_used_nonce() {
    const SENDER_ID: u32 = 4;
    let responses = vec![
        ("a", 200, json!({"balance": 1000, "nonce": 0, "slot": 1})),
        ("a", 200, json!({"ready": true, "slot": 3, "saved_slot": 2})),
        ("a", 409, json!({"error": "nonce_used", "message": ""})),
    ];
    let request_lines = serve_responses(responses, async |session, exhausted| {
        tokio::select! {
            biased;
            () = exhausted.notified() => {}
            () = Client::new(SENDER_ID, session, 1).run() => {}
        }
    })
    .await;
    assert_eq!(request_lines[2..], ["POST /v1/transactions HTTP/1.1", "GET /v1/accounts/4 HTTP/1.1"]);
}
