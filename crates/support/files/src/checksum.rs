//! Checksums of files. The first member of a JSON object is the CRC-32 of the text that follows it, and a binary file ends
//! with the CRC-32 of its other bytes.

use std::io;
use std::path::Path;

const PREFIX: &str = "{ \"checksum\": ";
const CHECKSUM_TEXT_BYTES: usize = "\"00000000\",".len();

fn format_checksum(members: &[u8]) -> String {
    format!("\"{:08x}\",", crc32fast::hash(members))
}

/// Inserts the checksum into `object`, the text of a JSON object with at least one member.
pub fn add_checksum(object: &str) -> String {
    let members = object.strip_prefix('{').expect("only a JSON object can hold a checksum");
    format!("{PREFIX}{}{members}", format_checksum(members.as_bytes()))
}

/// Returns false for a file without a checksum, as version 0.4.0 and earlier wrote it.
pub fn has_wrong_checksum(bytes: &[u8]) -> bool {
    bytes.strip_prefix(PREFIX.as_bytes()).is_some_and(|bytes| {
        let parts = bytes.split_at_checked(CHECKSUM_TEXT_BYTES);
        parts.is_none_or(|(checksum, members)| checksum != format_checksum(members).as_bytes())
    })
}

/// Returns the contents of a file that holds `value`. Their length is the same for every value.
pub fn format_number(value: i64) -> String {
    add_checksum(&format!("{{ \"value\": {value:20} }}"))
}

/// Reverses [`format_number`], or parses the bare number of version 0.4.0. Returns `None` if `bytes` are corrupt.
pub fn parse_number(bytes: &[u8]) -> Option<i64> {
    let text = str::from_utf8(bytes).ok()?.trim();
    let document: serde_json::Value = serde_json::from_str(text).ok()?;
    document.as_i64().or_else(|| document["value"].as_i64().filter(|&value| format_number(value) == text))
}

/// Returns the contents of a binary file that holds `bytes`.
pub fn append_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    // The inversion makes a file of zeros invalid.
    bytes.extend((!crc32fast::hash(&bytes)).to_le_bytes());
    bytes
}

/// Reverses [`append_checksum`].
pub fn read_checksummed_file(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = std::fs::read(path)?;
    let checksum = bytes.split_off(bytes.len().saturating_sub(size_of::<u32>()));
    match checksum == (!crc32fast::hash(&bytes)).to_le_bytes() {
        true => Ok(bytes),
        false => Err(io::Error::new(io::ErrorKind::InvalidData, "the file does not match its checksum")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_both_formats_are_parsed() {
        for value in [i64::MIN, -1, 0, 1999, i64::MAX] {
            assert_eq!(format_number(value).len(), format_number(0).len());
            assert!(!has_wrong_checksum(format_number(value).as_bytes()));
            for text in [format_number(value), format!("{value:20}")] {
                assert_eq!(parse_number(text.as_bytes()), Some(value));
            }
        }
    }

    #[test]
    fn binary_file_is_read_only_if_it_is_intact() {
        let (file, contents) = (tempfile::NamedTempFile::new().unwrap(), append_checksum(b"data".into()));
        let read_back =
            |bytes: &[u8]| std::fs::write(&file, bytes).and_then(|()| read_checksummed_file(file.path())).ok();
        assert_eq!(read_back(&contents), Some(b"data".into()));
        for bytes in [&contents[..7], &contents[1..], &[], &[0; 4]] {
            assert_eq!(read_back(bytes), None, "{bytes:?}");
        }
    }

    #[test]
    fn every_flipped_bit_is_detected() {
        let text = format_number(1999);
        for bit_index in 0..8 * text.len() {
            let mut bytes = text.clone().into_bytes();
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            assert_eq!(parse_number(&bytes), None, "bit {bit_index}");
            assert_eq!(has_wrong_checksum(&bytes), bit_index / 8 >= PREFIX.len(), "bit {bit_index}");
        }
    }
}
