//! An object store in memory that fails as real ones do.

use std::{fmt, sync::Mutex, time::Duration};

use futures::{
    StreamExt, TryStreamExt,
    executor::block_on,
    stream::{self, BoxStream},
};
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    memory::InMemory, path::Path,
};

use super::*;

#[derive(Clone, Debug, Default)]
pub(super) struct Faults {
    /// Each call gets 404, as from a proxy without a route.
    pub(super) has_no_route: bool,
    /// These objects can be listed, and neither read nor deleted.
    pub(super) denied_paths: Vec<Path>,
    /// A read of these gets no response.
    pub(super) stuck_paths: Vec<Path>,
    /// The body of the next read arrives in this many parts, one a second.
    pub(super) next_part_count: Option<usize>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct FaultyStore {
    pub(super) objects: Arc<InMemory>,
    faults: Arc<Mutex<Faults>>,
}

impl FaultyStore {
    pub(super) fn create_archive(&self) -> Option<Archive> {
        Some(Archive::new(Arc::new(self.clone()), 0).unwrap())
    }

    pub(super) fn set_faults(&self, faults: Faults) {
        *self.faults.lock().unwrap() = faults;
    }

    /// By prefix and number.
    pub(super) fn list_paths(&self) -> Vec<Path> {
        let paths = self.objects.list(None).map_ok(|object| object.location);
        block_on(paths.try_collect()).unwrap()
    }

    fn check_call(&self, path: Option<&Path>) -> Result<()> {
        let (faults, source) = (self.faults.lock().unwrap(), "an injected fault".into());
        match path {
            _ if faults.has_no_route => Err(Error::NotFound {
                path: String::new(),
                source,
            }),
            Some(path) if faults.denied_paths.contains(path) => Err(Error::PermissionDenied {
                path: path.to_string(),
                source,
            }),
            _ => Ok(()),
        }
    }
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a faulty store")
    }
}

#[async_trait::async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        self.check_call(None)?;
        self.objects.put_opts(path, payload, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.check_call(Some(path))?;
        if self.faults.lock().unwrap().stuck_paths.contains(path) {
            std::future::pending::<()>().await;
        }
        let mut result = self.objects.get_opts(path, options).await?;
        let part_count = self.faults.lock().unwrap().next_part_count.take();
        if let Some(part_count) = part_count {
            let payload = GetResultPayload::Stream(stream::empty().boxed());
            let GetResultPayload::Stream(mut body) =
                std::mem::replace(&mut result.payload, payload)
            else {
                unreachable!("the store has no files");
            };
            let bytes = body.try_next().await?.unwrap();
            let parts = bytes.chunks(bytes.len().div_ceil(part_count));
            let parts = stream::iter(Vec::from_iter(parts.map(|part| bytes.slice_ref(part))));
            let delay_part = async |part| {
                tokio::time::sleep(Duration::from_secs(1)).await;
                Ok(part)
            };
            result.payload = GetResultPayload::Stream(parts.then(delay_part).boxed());
        }
        Ok(result)
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let store = self.clone();
        let check_path = move |path: Result<Path>| {
            let path = path?;
            store.check_call(Some(&path)).map(|()| path)
        };
        self.objects.delete_stream(paths.map(check_path).boxed())
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        match self.check_call(None) {
            Ok(()) => self.objects.list(prefix),
            Err(error) => stream::iter([Err(error)]).boxed(),
        }
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.check_call(None)?;
        self.objects.list_with_delimiter(prefix).await
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("a segment is uploaded in one call")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("a gateway copies by reading and writing")
    }
}
