# In an unpacked release:  docker build -f deploy/Dockerfile -t gavel:0.8.0 .
# In a built checkout:     docker build -f deploy/Dockerfile -t gavel:0.8.0 cli/target/dist
# The base needs Java 25, glibc, bash and util-linux.
ARG BASE=docker.io/library/eclipse-temurin:25-jdk

FROM $BASE AS prepared
WORKDIR /opt/gavel
COPY gavel ./
COPY lib lib
COPY jvm/*.args jvm/java.security jvm/
# The cache names the jars' times, and tools that make an image reproducible leave time zero alone.
RUN chmod -R a+rX . && touch -d @0 lib/*.jar lib/s3/*.jar && ./gavel prepare

FROM $BASE
COPY --from=prepared /opt/gavel /opt/gavel
RUN useradd --uid 10001 --user-group --no-create-home gavel \
  && install -d -o gavel -g gavel -m 0700 /var/lib/gavel
ENV PATH=/opt/gavel:$PATH
USER 10001:10001
ENTRYPOINT ["gavel"]
