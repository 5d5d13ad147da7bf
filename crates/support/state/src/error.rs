//! Why a state cannot be loaded.

pub type LoadResult<T> = Result<T, LoadError>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LoadError {
    #[error("the saved state has a truncated or malformed value of type {0}")]
    Malformed(&'static str),
    #[error("the environment has no value of type {0}")]
    MissingEnvironmentValue(&'static str),
}

impl LoadError {
    pub fn new_malformed<T: ?Sized>() -> LoadError {
        LoadError::Malformed(std::any::type_name::<T>())
    }
}
