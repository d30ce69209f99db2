# The image that deploy/chart runs. docs/kubernetes.md explains it.
FROM --platform=$BUILDPLATFORM golang:1.26.8 AS build
WORKDIR /src
COPY . .
# Without a VERSION, the program names the commit.
ARG TARGETARCH VERSION
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -o /out/ \
    -ldflags "-s -w -X github.com/shardroot/shardroot/internal/format/release.name=$VERSION" ./cmd/shardroot

# A shell and tar are needed to send a machine its folder.
FROM debian:13-slim
RUN useradd --uid 10001 --user-group --home-dir /var/lib/shardroot shardroot && install -d -o shardroot -g shardroot /var/lib/shardroot
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/shardroot /usr/local/bin/
USER 10001:10001
WORKDIR /var/lib/shardroot
EXPOSE 7400-7404
ENTRYPOINT ["shardroot"]
CMD ["serve", "/var/lib/shardroot/machine"]
