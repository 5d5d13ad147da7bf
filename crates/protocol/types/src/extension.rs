//! Encodes a field that only some scenarios use. Its default value takes no bytes, so other runs keep their encodings and ids.

use borsh::{BorshDeserialize, BorshSerialize};
use std::io::{self, Read};

/// Precedes an extension. The extended types start with a slot or a chain id, and no valid one has these bytes.
const MARKER: [u8; 8] = *b"extended";

pub(crate) fn write_extension<T: BorshSerialize + Default + PartialEq>(
    extension: &T,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    if *extension == T::default() { Ok(()) } else { (MARKER, extension).serialize(writer) }
}

/// Returns the extension at the start of `reader`, or its default, and a reader of the bytes that follow it.
pub(crate) fn read_extension<T: BorshDeserialize + Default, R: Read>(reader: &mut R) -> io::Result<(T, impl Read)> {
    let mut prefix = io::Cursor::new(<[u8; 8]>::deserialize_reader(reader)?);
    let mut extension = T::default();
    if *prefix.get_ref() == MARKER {
        extension = T::deserialize_reader(reader)?;
        prefix.set_position(MARKER.len() as u64);
    }
    Ok((extension, prefix.chain(reader)))
}

#[cfg(test)]
mod tests {
    use crate::{Block, Config, Digest, Header, ParentTotals};

    #[test]
    fn totals_precede_the_unchanged_encoding_of_a_header() {
        let header = Header::clone(&Block::new_genesis(&Config::new_uniform(4, 1), Digest::default()));
        let parent_totals = ParentTotals { payload_length: 7, ..Default::default() };
        let headers = (Header { parent_totals, ..header.clone() }, header);
        let [extended_bytes, bytes] = [&headers.0, &headers.1].map(|header| borsh::to_vec(header).unwrap());
        assert_eq!(extended_bytes[super::MARKER.len() + ParentTotals::WIRE_SIZE..], bytes);
        assert_eq!(borsh::from_slice::<(Header, Header)>(&[extended_bytes, bytes].concat()).unwrap(), headers);
    }
}
