//! Verifies responses that a node of a 7-validator run gave for its first proven slot, and tampered copies of them.

use crate::{
    certificate::Verifier,
    payload::{State, compute_commitment},
};
use serde_json::{Value, json};

const CERTIFICATE: &[u8] = include_bytes!("../fixtures/certificate.json");
const PROOF: &[u8] = include_bytes!("../fixtures/proof.json");
const PAYLOAD: &[u8] = include_bytes!("../fixtures/payload.bin");

fn create_verifier() -> Verifier {
    Verifier::new(include_bytes!("../fixtures/genesis.json")).unwrap()
}

fn edit_body(body: &[u8], pointer: &str, edit: impl FnOnce(&Value) -> Value) -> Vec<u8> {
    let mut body: Value = serde_json::from_slice(body).unwrap();
    let field = body.pointer_mut(pointer).unwrap();
    *field = edit(field);
    serde_json::to_vec(&body).unwrap()
}

fn flip_bit(hex_text: &Value, byte_index: usize) -> Value {
    let mut bytes = hex::decode(hex_text.as_str().unwrap()).unwrap();
    bytes[byte_index] ^= 1;
    hex::encode(bytes).into()
}

#[test]
fn payload_gives_the_commitment_and_post_state_of_its_record_unless_it_is_altered() {
    let verifier = create_verifier();
    let record = verifier.verify_certificate_body(CERTIFICATE).unwrap().record;
    assert_eq!(verifier.verify_proof_body(PROOF).unwrap(), record);
    let mut altered = PAYLOAD.to_vec();
    // The amount of the first transfer.
    altered[12] ^= 1;
    for (payload, is_intact) in [(PAYLOAD, true), (&altered, false), (&PAYLOAD[1..], false)] {
        let commitment = compute_commitment(&verifier.genesis, record.slot, payload).unwrap();
        assert_eq!(Some(commitment) == record.payload_commitment, is_intact);
        let mut state = State::new_genesis();
        state.execute_payload(record.slot, payload);
        assert_eq!(state.compute_root() == record.post_state, is_intact);
    }
}

#[test]
fn rejects_tampered_certificates() {
    for (body, expected_message) in [
        (edit_body(CERTIFICATE, "/record/outcome", |_| json!("noop")), "the blocks give"),
        (edit_body(CERTIFICATE, "/record/post_state", |text| flip_bit(text, 0)), "the blocks give"),
        (edit_body(CERTIFICATE, "/blocks/0/header_bytes", |text| flip_bit(text, 70)), "not a hash chain"),
        (edit_body(CERTIFICATE, "/blocks/0/header_bytes", |_| json!("00")), "truncated"),
        (edit_body(CERTIFICATE, "/vote_certificate/signers", |_| json!("0f")), "4 signers"),
        (edit_body(CERTIFICATE, "/vote_certificate/signature", |text| flip_bit(text, 47)), "is invalid"),
        (edit_body(CERTIFICATE, "/vote_certificate", |_| Value::Null), "is null"),
    ] {
        let message = create_verifier().verify_certificate_body(&body).unwrap_err().to_string();
        assert!(message.contains(expected_message), "{message}");
    }
}

#[test]
fn rejects_tampered_proofs() {
    // With one word of signers, the claim starts at byte 118 of the header and its signature at byte 294.
    for (byte_index, expected_message) in [(293, "does not bind"), (294, "signature")] {
        let body = edit_body(PROOF, "/successor/header_bytes", |text| flip_bit(text, byte_index));
        let message = create_verifier().verify_proof_body(&body).unwrap_err().to_string();
        assert!(message.contains(expected_message), "{message}");
    }
}

#[test]
fn rejects_a_proof_field_that_is_not_the_proof_of_the_successor() {
    let pointers = ["/proof/value", "/proof/claim_bytes", "/proof/builder_signature", "/proof/post_state"];
    let bodies = pointers.map(|pointer| edit_body(PROOF, pointer, |text| flip_bit(text, 0)));
    for body in bodies.into_iter().chain([edit_body(PROOF, "/proof", |_| Value::Null)]) {
        assert!(create_verifier().verify_proof_body(&body).unwrap_err().to_string().contains("differs"));
    }
}
