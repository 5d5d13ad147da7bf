//! [`Saveable`] for numbers, strings, tuples and the standard library's wrappers.

use crate::{
    codec::{Loader, Saveable, Saver},
    error::{LoadError, LoadResult},
};
use integer_encoding::VarInt;
use std::{
    cell::Cell,
    cmp::Reverse,
    ops::{Range, RangeInclusive},
    sync::OnceLock,
    time::Duration,
};

const MAX_VARINT_BYTES: usize = 10;

impl Saveable for u8 {
    #[inline]
    fn save_state(&self, saver: &mut Saver) {
        saver.output.push(*self);
    }

    fn load_state(loader: &mut Loader) -> LoadResult<u8> {
        Ok(loader.read_bytes(1)?[0])
    }

    fn save_items(items: &[u8], saver: &mut Saver) {
        saver.output.extend_from_slice(items);
    }

    fn load_items(item_count: usize, loader: &mut Loader) -> LoadResult<Vec<u8>> {
        loader.read_bytes(item_count).map(Vec::from)
    }
}

macro_rules! implement_for_integers {
    ($($integer:ty),*) => {$(
        impl Saveable for $integer {
            fn save_state(&self, saver: &mut Saver) {
                // Appending a constant length and truncating avoids a call of `memcpy`.
                let start = saver.output.len();
                saver.output.extend_from_slice(&[0; MAX_VARINT_BYTES]);
                let length = self.encode_var(&mut saver.output[start..]);
                saver.output.truncate(start + length);
            }

            fn load_state(loader: &mut Loader) -> LoadResult<Self> {
                let (value, length) = Self::decode_var(loader.input).ok_or_else(LoadError::new_malformed::<Self>)?;
                loader.read_bytes(length).map(|_| value)
            }
        }
    )*};
}

implement_for_integers!(u16, u32, u64, usize, i8, i16, i32, i64);

/// Implements [`Saveable`] for a type through its conversions to and from another type.
macro_rules! implement_by_conversion {
    ($source:ty, $saved:ty, $convert:expr, $restore:expr) => {
        impl Saveable for $source {
            fn save_state(&self, saver: &mut Saver) {
                saver.save_value::<$saved>(&$convert(*self));
            }

            fn load_state(loader: &mut Loader) -> LoadResult<Self> {
                loader.load_value::<$saved>().map($restore)
            }
        }
    };
}

implement_by_conversion!(bool, u8, u8::from, |byte| byte != 0);
implement_by_conversion!(f32, u32, f32::to_bits, f32::from_bits);
implement_by_conversion!(f64, u64, f64::to_bits, f64::from_bits);
implement_by_conversion!(u128, [u8; 16], u128::to_le_bytes, u128::from_le_bytes);
implement_by_conversion!(i128, [u8; 16], i128::to_le_bytes, i128::from_le_bytes);
implement_by_conversion!(Duration, u128, |duration: Duration| duration.as_nanos(), Duration::from_nanos_u128);

macro_rules! implement_for_tuple {
    ($($name:ident $index:tt),*) => {
        #[allow(unused_variables, reason = "the unit type has no fields")]
        impl<$($name: Saveable),*> Saveable for ($($name,)*) {
            fn save_state(&self, saver: &mut Saver) {
                $(saver.save_value(&self.$index);)*
            }

            fn load_state(loader: &mut Loader) -> LoadResult<Self> {
                Ok(($(loader.load_value::<$name>()?,)*))
            }
        }
    };
}

implement_for_tuple!();
implement_for_tuple!(A 0, B 1);
implement_for_tuple!(A 0, B 1, C 2);
implement_for_tuple!(A 0, B 1, C 2, D 3);
implement_for_tuple!(A 0, B 1, C 2, D 3, E 4);

impl Saveable for String {
    fn save_state(&self, saver: &mut Saver) {
        saver.save_value(&self.len());
        u8::save_items(self.as_bytes(), saver);
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        String::from_utf8(loader.load_value()?).map_err(|_| LoadError::new_malformed::<Self>())
    }
}

impl<T: Saveable> Saveable for Option<T> {
    fn save_state(&self, saver: &mut Saver) {
        saver.save_value(&self.is_some());
        self.iter().for_each(|value| saver.save_value(value));
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        loader.load_value::<bool>()?.then(|| loader.load_value()).transpose()
    }
}

impl<T: Saveable, E: Saveable> Saveable for Result<T, E> {
    fn save_state(&self, saver: &mut Saver) {
        saver.save_value(&self.is_ok());
        match self {
            Ok(value) => saver.save_value(value),
            Err(error) => saver.save_value(error),
        }
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        if loader.load_value()? { loader.load_value().map(Ok) } else { loader.load_value().map(Err) }
    }
}

impl<T: Saveable> Saveable for OnceLock<T> {
    fn save_state(&self, saver: &mut Saver) {
        let value = self.get();
        saver.save_value(&value.is_some());
        value.into_iter().for_each(|value| saver.save_value(value));
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        Ok(loader.load_value::<Option<T>>()?.map(OnceLock::from).unwrap_or_default())
    }
}

impl<T: Saveable> Saveable for Box<T> {
    fn save_state(&self, saver: &mut Saver) {
        T::save_state(self, saver);
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        loader.load_value().map(Box::new)
    }
}

impl<T: Saveable + Copy> Saveable for Cell<T> {
    fn save_state(&self, saver: &mut Saver) {
        saver.save_value(&self.get());
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        loader.load_value().map(Cell::new)
    }
}

impl<T: Saveable> Saveable for Reverse<T> {
    fn save_state(&self, saver: &mut Saver) {
        saver.save_value(&self.0);
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        loader.load_value().map(Reverse)
    }
}

impl<T: Saveable> Saveable for Range<T> {
    fn save_state(&self, saver: &mut Saver) {
        saver.save_value(&self.start);
        saver.save_value(&self.end);
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        Ok(loader.load_value()?..loader.load_value()?)
    }
}

impl<T: Saveable> Saveable for RangeInclusive<T> {
    fn save_state(&self, saver: &mut Saver) {
        saver.save_value(self.start());
        saver.save_value(self.end());
    }

    fn load_state(loader: &mut Loader) -> LoadResult<Self> {
        Ok(loader.load_value()?..=loader.load_value()?)
    }
}
