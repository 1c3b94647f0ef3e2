//! From a folder's path or a URL to the object store behind it.

use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;

use futures::StreamExt;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use object_store::http::HttpBuilder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ClientOptions, ObjectStore, ObjectStoreScheme};
use url::Url;

use crate::Error;

/// A key at 2^21 rows is 128 MiB, and hundreds of workers may be fetching theirs from one server.
const REQUEST_TIME_MAX: &str = "1h";
const ERROR_PAGE_BYTES_MAX: usize = 2 << 10;

/// The store behind a folder or a URL, and the path that the location names in it.
pub fn open_object_store(location: &str) -> Result<(Arc<dyn ObjectStore>, Path), Error> {
    let opened = if location.contains("://") { open_url(location) } else { open_folder(location) };
    opened.map_err(|reason| Error::Location { location: location.into(), reason: reason.to_string() })
}

/// Lets HTTP clients use TLS. They ask for the process's default provider, and ring is the only one linked.
pub fn install_tls() {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, which public keys do not need")]
    let _already_installed = rustls::crypto::ring::default_provider().install_default();
}

fn open_folder(folder: &str) -> anyhow::Result<(Arc<dyn ObjectStore>, Path)> {
    let folder = resolve(&std::path::absolute(folder)?);
    // A real setup cannot be repeated, so what it writes must survive a power cut.
    Ok((Arc::new(LocalFileSystem::new().with_fsync(true)), Path::from_absolute_path(folder)?))
}

/// Resolves `..`, which a store's paths may not hold, and symbolic links. The last parts of the path need not exist.
fn resolve(path: &std::path::Path) -> PathBuf {
    path.canonicalize().unwrap_or_else(|_| match (path.parent(), path.file_name()) {
        (Some(parent), Some(name)) => resolve(parent).join(name),
        _ => path.to_owned(),
    })
}

fn open_url(url: &str) -> anyhow::Result<(Arc<dyn ObjectStore>, Path)> {
    anyhow::ensure!(
        cfg!(feature = "s3") || !url.starts_with("s3://"),
        "this program was built without the feature `s3`"
    );
    install_tls();
    // Plain HTTP is as safe as the manifest is: objects are checked by hash, and nodes compare manifests over TLS.
    let options = [("allow_http", "true"), ("timeout", REQUEST_TIME_MAX)].map(|(k, v)| (k.to_owned(), v.to_owned()));
    let aws = std::env::vars().filter(|(name, _)| name.starts_with("AWS_")).map(|(k, v)| (k.to_lowercase(), v));
    let options = options.into_iter().chain(aws);
    let url = Url::parse(url)?;
    let (scheme, root) = ObjectStoreScheme::parse(&url)?;
    let objects: Arc<dyn ObjectStore> = match scheme {
        ObjectStoreScheme::Http => {
            let builder = HttpBuilder::new().with_url(&url[..url::Position::BeforePath]);
            Arc::new(configured(builder, options, HttpBuilder::with_config).with_http_connector(Connector).build()?)
        }
        #[cfg(feature = "s3")]
        ObjectStoreScheme::AmazonS3 => {
            use object_store::aws::AmazonS3Builder;
            let builder = configured(AmazonS3Builder::new().with_url(url), options, AmazonS3Builder::with_config);
            Arc::new(builder.with_http_connector(Connector).build()?)
        }
        _ => object_store::parse_url_opts(&url, options)?.0.into(),
    };
    Ok((objects, root))
}

/// Gives a builder those of the options that it knows.
fn configured<Builder, Key: FromStr>(
    builder: Builder,
    options: impl Iterator<Item = (String, String)>,
    set: impl Fn(Builder, Key, String) -> Builder,
) -> Builder {
    let known = options.filter_map(|(key, value)| Some((key.parse().ok()?, value)));
    known.fold(builder, |builder, (key, value)| set(builder, key, value))
}

/// Makes clients that read only the start of an error page. `object_store` would hold all of it, however long.
#[derive(Debug)]
struct Connector;

#[derive(Debug)]
struct Client(HttpClient);

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Client(ReqwestConnector::default().connect(options)?)))
    }
}

#[async_trait::async_trait]
impl HttpService for Client {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let response = self.0.execute(request).await?;
        if response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let (mut chunks, mut page) = (body.bytes_stream(), Vec::new());
        while page.len() < ERROR_PAGE_BYTES_MAX
            && let Some(Ok(chunk)) = chunks.next().await
        {
            page.extend(chunk.iter().take(ERROR_PAGE_BYTES_MAX - page.len()));
        }
        Ok(HttpResponse::from_parts(head, String::from_utf8_lossy(&page).into_owned().into()))
    }
}
