//! The standard gRPC services: health, which mirrors `/readyz` and needs no token, and reflection, which takes any token.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::middleware::{Next, from_fn_with_state};
use futures::stream::{self, BoxStream, StreamExt};
use http_body_util::{BodyExt, StreamBody};
use kuroshio_grpc::{FILE_DESCRIPTOR_SET, KuroshioServer, convert_to_status};
use kuroshio_proto::{RequestError, Unknown};
use kuroshio_service::{Service, Session};
use tokio::time::timeout;
use tonic::server::NamedService;
use tonic::{Request, Response, Status};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_server::{Health, HealthServer};
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};

use super::reply_body::build_trailers;
use super::{CallResult, GrpcApi};

/// Each request is a name.
const MAX_REQUEST_BYTES: usize = 1024;
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(500);
const SESSION_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The unsent replies that a reflection stream holds in its task, channel and buffers.
const REFLECTION_REPLY_COUNT: usize = 6;

pub(super) fn build_router(api: GrpcApi) -> Router {
    let configure_reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let reflection = configure_reflection().build_v1().expect("the descriptors are valid");
    let alpha_reflection = configure_reflection().build_v1alpha().expect("the descriptors are valid");
    Router::new()
        .route_service(
            "/grpc.reflection.v1.ServerReflection/{method}",
            reflection.max_decoding_message_size(MAX_REQUEST_BYTES),
        )
        .route_service(
            "/grpc.reflection.v1alpha.ServerReflection/{method}",
            alpha_reflection.max_decoding_message_size(MAX_REQUEST_BYTES),
        )
        .route_layer(from_fn_with_state(api.0.clone(), admit_reflection))
        .route_service(
            "/grpc.health.v1.Health/{method}",
            HealthServer::new(api).max_decoding_message_size(MAX_REQUEST_BYTES),
        )
}

async fn admit_reflection(
    State(service): State<Arc<Service>>,
    request: axum::extract::Request,
    next: Next,
) -> axum::response::Response {
    let run_call = async {
        let (head, body) = request.into_parts();
        let session = service.open_session(&head.headers, &head.extensions).await?;
        let mut reservation = service.create_request_reservation(&session);
        reservation.resize_to_bulk(REFLECTION_REPLY_COUNT * FILE_DESCRIPTOR_SET.len())?;
        let response = next.run(axum::extract::Request::from_parts(head, body)).await;
        let hold_reservation = move |frame| {
            let _reservation = &reservation;
            frame
        };
        let authorize_body =
            |body| authorize_frames(service.clone(), session, body).map_frame(hold_reservation);
        Ok::<_, Unknown>(response.map(|body| Body::new(authorize_body(body))))
    };
    run_call.await.unwrap_or_else(|error| convert_to_status(error).into_http())
}

/// Ends `body` with the refusal of its token, which it checks before each frame and after each `SESSION_CHECK_INTERVAL`.
fn authorize_frames(service: Arc<Service>, session: Session, body: Body) -> Body {
    let frames = stream::unfold(Some((service, session, body)), async |state| {
        let (service, mut session, mut body) = state?;
        loop {
            let frame = match timeout(SESSION_CHECK_INTERVAL, body.frame()).await {
                Ok(frame) => Some(frame?),
                Err(_) => None,
            };
            let result = service.refresh_session(&mut session).map(|()| frame).map_err(RequestError::from);
            match service.authorize_result(&session, result).await {
                Ok(Some(frame)) => return Some((frame, Some((service, session, body)))),
                Ok(None) => {}
                Err(error) => return Some((Ok(build_trailers(&convert_to_status(error))), None)),
            }
        }
    });
    Body::new(StreamBody::new(frames))
}

impl GrpcApi {
    /// The empty `service_name` denotes the whole node.
    fn get_serving_status(&self, service_name: &str) -> ServingStatus {
        if !["", KuroshioServer::<Self>::NAME].contains(&service_name) {
            ServingStatus::ServiceUnknown
        } else if self.0.readiness.is_ready() {
            ServingStatus::Serving
        } else {
            ServingStatus::NotServing
        }
    }
}

#[tonic::async_trait]
impl Health for GrpcApi {
    type WatchStream = BoxStream<'static, Result<HealthCheckResponse, Status>>;

    async fn check(&self, request: Request<HealthCheckRequest>) -> CallResult<HealthCheckResponse> {
        let name = request.into_inner().service;
        match self.get_serving_status(&name) {
            ServingStatus::ServiceUnknown => Err(Status::not_found(format!(
                "service is `{name:.64}`, expected `{}` or an empty name",
                KuroshioServer::<Self>::NAME
            ))),
            status => Ok(Response::new(HealthCheckResponse { status: status.into() })),
        }
    }

    async fn watch(&self, request: Request<HealthCheckRequest>) -> CallResult<Self::WatchStream> {
        let shutdown = self.get_shutdown_token(&request);
        let state = (self.clone(), request.into_inner().service, None);
        let changes = stream::unfold(state, async |(api, name, sent_status)| {
            loop {
                let status = api.get_serving_status(&name);
                if sent_status != Some(status) {
                    return Some((
                        Ok(HealthCheckResponse { status: status.into() }),
                        (api, name, Some(status)),
                    ));
                }
                tokio::time::sleep(HEALTH_POLL_INTERVAL).await;
            }
        });
        Ok(Response::new(changes.take_until(shutdown.cancelled_owned()).boxed()))
    }
}
