<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>gavel</groupId>
    <artifactId>gavel</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>ledger</artifactId>
  <description>A ledger node's deterministic logic: replicas, owners, timers and settlements</description>

  <dependencies>
    <dependency>
      <groupId>gavel</groupId>
      <artifactId>ports</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>gavel</groupId>
      <artifactId>consensus</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>gavel</groupId>
      <artifactId>auction</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>gavel</groupId>
      <artifactId>directory</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
  </dependencies>
</project>
