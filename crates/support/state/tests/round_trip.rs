use bytes::Bytes;
use slotsim_state::{ChunkedVec, Environment, LoadError, Saveable, SavedState, Saver, Section};
use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::Arc,
};

#[derive(Clone, Debug, PartialEq, Saveable)]
enum Message<T> {
    Empty,
    Vote(i64, Option<T>),
    Block { parent: Option<Arc<Message<u8>>>, payload: Bytes, id: [u8; 4] },
}

type State = (VecDeque<Message<String>>, BTreeMap<u64, f64>, HashMap<u32, bool>);

fn create_state() -> State {
    let block =
        Message::Block { parent: Some(Arc::new(Message::Vote(1, Some(2)))), payload: vec![7; 300].into(), id: [1; 4] };
    let messages = [Message::Empty, Message::Vote(i64::MIN, Some("é".into())), block];
    (messages.into(), [(u64::MAX, -0.5)].into(), (0..50).map(|key| (key, key % 3 == 0)).collect())
}

fn encode_value(value: &impl Saveable) -> Bytes {
    SavedState::new(value).to_bytes()
}

fn decode_value<T: Saveable>(bytes: Bytes) -> Result<T, LoadError> {
    SavedState::from_bytes(bytes)?.load_root(&Environment::default())
}

#[test]
fn loaded_state_equals_saved_state() {
    assert_eq!(decode_value(encode_value(&create_state())), Ok(create_state()));
}

#[test]
fn truncated_state_is_an_error() {
    let bytes = encode_value(&create_state());
    for length in 0..bytes.len() {
        assert!(decode_value::<State>(bytes.slice(..length)).is_err(), "length {length}");
    }
}

#[test]
fn encoding_depends_on_neither_allocations_nor_hash_order() {
    let create_block = || Arc::new(vec![Arc::new(5u32)]);
    assert_eq!(encode_value(&vec![create_block(); 2]), encode_value(&vec![create_block(), create_block()]));
    assert_eq!(encode_value(&create_state()), encode_value(&create_state()));
}

#[test]
fn equal_values_are_stored_once_and_shared_after_loading() {
    let values: Vec<_> = (0..100).map(|_| (Arc::new(vec![1u8; 1000]), Bytes::from(vec![2; 1000]))).collect();
    let bytes = encode_value(&values);
    assert!(bytes.len() < 2300, "{} bytes", bytes.len());
    let loaded: Vec<(Arc<Vec<u8>>, Bytes)> = decode_value(bytes).unwrap();
    assert_eq!(loaded, values);
    assert!(Arc::ptr_eq(&loaded[0].0, &loaded[99].0));
    assert_eq!(loaded[0].1.as_ptr(), loaded[99].1.as_ptr());
}

#[test]
fn temporary_allocations_keep_their_own_values() {
    let mut saver = Saver::default();
    (0..10u64).for_each(|value| saver.save_value(&Arc::new(value)));
    let loaded: [Arc<u64>; 10] = SavedState::from(saver).load_root(&Environment::default()).unwrap();
    assert!(loaded.iter().map(|value| **value).eq(0..10));
}

#[test]
fn section_loads_without_earlier_sections() {
    let (mut saver, block) = (Saver::default(), Arc::new(String::from("block")));
    let sections = [1u32, 2].map(|node| saver.create_section(&(node, block.clone())));
    saver.save_value(&sections);
    let (saved, environment) = (SavedState::from(saver), Environment::default());
    let [_, second]: [Section; 2] = saved.load_root(&environment).unwrap();
    assert_eq!(saved.create_loader(&environment).load_section(&second), Ok((2u32, block)));
}

#[test]
fn excluded_fields_come_from_environment_and_default() {
    #[derive(Debug, PartialEq, Saveable)]
    struct Node(#[saveable(environment)] u16, #[saveable(cache)] u32, u64);

    let saved = SavedState::new(&Node(1, 2, 3));
    assert_eq!(saved.load_root(&Environment::default().with_value(9u16)), Ok(Node(9, 0, 3)));
    assert_eq!(saved.load_root::<Node>(&Environment::default()), Err(LoadError::MissingEnvironmentValue("u16")));
}

#[test]
fn chunked_vec_encodes_only_changed_chunks_again() {
    let mut list = ChunkedVec::default();
    list.extend(0..2000u32);
    let first = SavedState::new(&list);
    *list.get_mut(600).unwrap() = 7;
    list.push(9);
    let second = SavedState::new(&list);
    let pairs = first.shared_values.iter().zip(&second.shared_values);
    assert_eq!(
        Vec::from_iter(pairs.map(|(first, second)| first.as_ptr() == second.as_ptr())),
        [true, false, true, false]
    );
    let mut loaded: ChunkedVec<u32> = decode_value(second.to_bytes()).unwrap();
    [&mut list, &mut loaded].into_iter().for_each(|list| list.extend(0..100));
    assert_eq!(*decode_value::<ChunkedVec<u32>>(encode_value(&loaded)).unwrap(), *list);
}

#[test]
fn loaded_bytes_share_the_saved_allocation_only_on_request() {
    let bytes = Bytes::from(vec![7; 300]);
    let environments = [Environment::default(), Environment::default().with_value(slotsim_state::ReuseSharedValues)];
    let loaded = environments.map(|environment| SavedState::new(&bytes).load_root::<Bytes>(&environment).unwrap());
    assert_eq!(loaded.map(|it| (it == bytes, it.as_ptr() == bytes.as_ptr())), [(true, false), (true, true)]);
}

#[test]
fn prefix_hashes_differ_from_the_first_differing_value_on() {
    let cache = slotsim_state::DigestCache::default();
    let hash_values = |changed_index: Option<usize>| {
        let mut saver = slotsim_state::Saver::default();
        let positions = Vec::from_iter((0..3).map(|index| {
            let mut bytes = vec![index as u8; 100_000];
            bytes[99_999] ^= u8::from(changed_index == Some(index));
            saver.save_value(&bytes::Bytes::from(bytes));
            saver.get_position()
        }));
        Vec::from_iter(SavedState::from(saver).hash_prefixes(&positions, &cache))
    };
    let (expected, changed) = (hash_values(None), hash_values(Some(1)));
    assert_eq!(hash_values(None), expected);
    assert_eq!(Vec::from_iter(expected.iter().zip(&changed).map(|(left, right)| left == right)), [true, false, false]);
}
