//! Encodes a log entry as its difference from earlier ones.
//!
//! An entry is the time since the previous entry, the index of a *template*, and operations that produce the Borsh
//! encoding of its item. The template is the previous item of the same kind, from which most items differ in a few
//! bytes. A digest that a recent item of any kind contains is copied from the *history*.

use super::LogEntry;
use integer_encoding::{VarIntReader, VarIntWriter};
use slotsim_types::ProtocolTime;

const HISTORY_BYTES: usize = 1024;
/// The first bytes of an item are the variant indices of the `LogItem` and of its contents.
const KIND_BYTES: usize = 2;

/// An operation below this one copies `operation / 8` bytes of the template, and has `operation % 8 + 1` literal bytes.
/// From this one on, it has `operation - LITERAL + 1` literal bytes.
const LITERAL: u8 = 0x80;
/// From this one on, an operation copies `operation - TEMPLATE_COPY + 1` bytes of the template.
const TEMPLATE_COPY: u8 = 0xc0;
/// Followed by 16 bits: the offset in the history, plus `HISTORY_BYTES` times the length above `MIN_HISTORY_COPY_BYTES`.
const HISTORY_COPY: u8 = 0xfd;
/// Ends the item with the rest of the template.
const TEMPLATE_END: u8 = 0xfe;
const END: u8 = 0xff;

/// The history is searched for this many bytes of each literal. A longer literal is mostly a new digest.
const MAX_SEARCH_COUNT: usize = 3;
const MIN_HISTORY_COPY_BYTES: usize = 16;
const MAX_HISTORY_COPY_BYTES: usize = MIN_HISTORY_COPY_BYTES + u16::MAX as usize / HISTORY_BYTES;

/// The state that the writer and each reader of a log derive from the entries so far.
#[derive(Clone, Debug, Default)]
pub struct EntryCodec {
    time: ProtocolTime,
    templates: Vec<Vec<u8>>,
    history: Vec<u8>,
}

impl EntryCodec {
    pub fn encode_entry(&mut self, entry: &LogEntry, output: &mut Vec<u8>) {
        let item = borsh::to_vec(&entry.item).expect("writing to a Vec cannot fail");
        let is_same_kind = |template: &Vec<u8>| template.get(..KIND_BYTES) == item.get(..KIND_BYTES);
        let template_index = self.templates.iter().position(is_same_kind).unwrap_or(self.templates.len());
        (output
            .write_varint(entry.time.as_nanos().wrapping_sub(self.time.as_nanos()))
            .and_then(|_| output.write_varint(template_index)))
        .expect("writing to a Vec cannot fail");
        self.encode_item(&item, self.get_template(template_index), output);
        self.add_item(entry.time, template_index, &item);
    }

    fn encode_item(&self, item: &[u8], template: &[u8], output: &mut Vec<u8>) {
        let count_template_bytes =
            |offset| count_common_bytes(&item[offset..], template.get(offset..).unwrap_or_default());
        let mut offset = 0;
        while offset < item.len() {
            if template.get(offset..) == Some(&item[offset..]) {
                return output.push(TEMPLATE_END);
            }
            let copy_length = count_template_bytes(offset);
            offset += copy_length;
            let (literal_offset, mut history_copy) = (offset, None);
            // A copy of one byte would save nothing.
            while offset < item.len() && count_template_bytes(offset) < 2 {
                if offset - literal_offset < MAX_SEARCH_COUNT {
                    history_copy = self.find_in_history(&item[offset..]);
                }
                if history_copy.is_some() {
                    break;
                }
                offset += 1;
            }
            write_operations(copy_length, &item[literal_offset..offset], output);
            if let Some((history_offset, length)) = history_copy {
                output.push(HISTORY_COPY);
                output.extend(
                    (((length - MIN_HISTORY_COPY_BYTES) * HISTORY_BYTES + history_offset) as u16).to_le_bytes(),
                );
                offset += length;
            }
        }
        output.push(END);
    }

    /// Returns the offset in the history and the length of a long prefix of `bytes`, if that prefix ends in a digest.
    fn find_in_history(&self, bytes: &[u8]) -> Option<(usize, usize)> {
        let prefix: &[u8; MIN_HISTORY_COPY_BYTES] = bytes.first_chunk()?;
        // Integers have zero bytes, which are so frequent in the history that a search for them is slow.
        if prefix[8..].iter().filter(|&&byte| byte == 0).count() > 1 || prefix[MIN_HISTORY_COPY_BYTES - 1] == 0 {
            return None;
        }
        let offset =
            memchr::memrchr_iter(prefix[MIN_HISTORY_COPY_BYTES - 1], self.history.get(MIN_HISTORY_COPY_BYTES - 1..)?)
                .find(|&offset| self.history[offset..].first_chunk() == Some(prefix))?;
        Some((offset, count_common_bytes(bytes, &self.history[offset..]).min(MAX_HISTORY_COPY_BYTES)))
    }

    /// Decodes the entry at the start of `input`, and advances `input`. Returns `None` if it is malformed.
    pub fn decode_entry(&mut self, input: &mut &[u8]) -> Option<LogEntry> {
        let time = ProtocolTime::from_nanos(self.time.as_nanos().wrapping_add(input.read_varint().ok()?));
        let template_index = input.read_varint().ok()?;
        let template = self.get_template(template_index);
        let mut item = Vec::with_capacity(template.len());
        loop {
            let (copy_length, literal_length) = match *input.split_off_first()? {
                operation @ ..LITERAL => (operation / 8, operation % 8 + 1),
                operation @ LITERAL..TEMPLATE_COPY => (0, operation - LITERAL + 1),
                operation @ TEMPLATE_COPY..HISTORY_COPY => (operation - TEMPLATE_COPY + 1, 0),
                HISTORY_COPY => {
                    let bits = usize::from(u16::from_le_bytes(*input.split_off(..2)?.first_chunk()?));
                    let length = MIN_HISTORY_COPY_BYTES + bits / HISTORY_BYTES;
                    item.extend(self.history.get(bits % HISTORY_BYTES..)?.get(..length)?);
                    continue;
                }
                TEMPLATE_END => break item.extend(template.get(item.len()..)?),
                END => break,
            };
            item.extend(template.get(item.len()..).unwrap_or_default().get(..copy_length.into())?);
            item.extend(input.split_off(..literal_length.into())?);
        }
        let entry = LogEntry { time, item: borsh::from_slice(&item).ok()? };
        self.add_item(time, template_index, &item);
        Some(entry)
    }

    /// The first item of a kind has an empty template.
    fn get_template(&self, index: usize) -> &[u8] {
        self.templates.get(index).map_or(&[], Vec::as_slice)
    }

    fn add_item(&mut self, time: ProtocolTime, template_index: usize, item: &[u8]) {
        self.time = time;
        extend_history(&mut self.history, item);
        match self.templates.get_mut(template_index) {
            Some(template) => item.clone_into(template),
            None => self.templates.push(item.to_vec()),
        }
    }
}

/// Appends `bytes` to `history`, and keeps its last `HISTORY_BYTES`.
pub fn extend_history(history: &mut Vec<u8>, bytes: &[u8]) {
    history.extend_from_slice(&bytes[bytes.len().saturating_sub(HISTORY_BYTES)..]);
    history.drain(..history.len().saturating_sub(HISTORY_BYTES));
}

fn count_common_bytes(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

/// Writes the operations for `copy_length` bytes of the template followed by `literal`.
fn write_operations(mut copy_length: usize, literal: &[u8], output: &mut Vec<u8>) {
    if copy_length < usize::from(LITERAL / 8) && (1..=8).contains(&literal.len()) {
        output.push((8 * copy_length + literal.len() - 1) as u8);
        return output.extend(literal);
    }
    while copy_length > 0 {
        let length = copy_length.min((HISTORY_COPY - TEMPLATE_COPY).into());
        output.push(TEMPLATE_COPY + (length - 1) as u8);
        copy_length -= length;
    }
    for chunk in literal.chunks((TEMPLATE_COPY - LITERAL).into()) {
        output.push(LITERAL + (chunk.len() - 1) as u8);
        output.extend(chunk);
    }
}
